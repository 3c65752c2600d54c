package dev.weir.core.ring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.net.NodeId;
import org.junit.jupiter.api.Test;

class MemberListTest {
  @Test
  void hostOfALeavingMemberIsNoThirdHost() {
    MemberList members = new TestRing(5, 1, 2, 16).getView().getMemberList();
    Member last = members.getMember(new NodeId("n4"));

    assertThat(members.spansThreeHosts()).isTrue();
    assertThat(
            members
                .withMember(new Member(last.descriptor(), MemberState.LEAVING))
                .spansThreeHosts())
        .isFalse();
  }
}
