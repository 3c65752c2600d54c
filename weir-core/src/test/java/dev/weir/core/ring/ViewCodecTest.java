package dev.weir.core.ring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.net.HostIdentity;
import dev.weir.core.net.NodeDescriptor;
import java.util.List;
import org.junit.jupiter.api.Test;

class ViewCodecTest {
  private final ClusterView base = new TestRing(200, 3, 2, 4_096).getView();

  private ViewEditor startTransfer() {
    var editor = new ViewEditor(base);
    Placement placement = base.getPlacement(7);
    editor.setHangFault(new HangFault(null, 1, List.of()));
    editor.startTransfer(7, placement.replicas().get(1), placement.fallbacks().get(0), false);
    return editor;
  }

  private static void assertSameContent(ClusterView actual, ClusterView expected) {
    assertThat(actual.getEpoch()).isEqualTo(expected.getEpoch());
    assertThat(actual.getMembers()).isEqualTo(expected.getMembers());
    assertThat(actual.getBannedIds()).isEqualTo(expected.getBannedIds());
    assertThat(actual.getControl()).isEqualTo(expected.getControl());
    assertThat(actual.getPlacements()).isEqualTo(expected.getPlacements());
  }

  @Test
  void snapshotAndDeltaReproduceTheView() {
    ViewEditor editor = startTransfer();
    editor.setMemberList(
        base.getMemberList()
            .withMember(new Member(base.getMembers().get(3).descriptor(), MemberState.LOST)));
    ClusterView next = editor.buildView();

    assertSameContent(ViewCodec.applyUpdate(null, ViewCodec.encodeSnapshot(next)), next);
    assertSameContent(ViewCodec.applyUpdate(base, ViewCodec.encodeDelta(base, next)), next);
  }

  @Test
  void deltaIsSmallAndAppliesOnlyToItsBase() {
    ClusterView next = startTransfer().buildView();
    byte[] delta = ViewCodec.encodeDelta(base, next);

    assertThat(delta.length).isLessThan(200);
    assertThat(ViewCodec.applyUpdate(null, delta)).isNull();
    assertThat(ViewCodec.applyUpdate(next, delta)).isNull();
    assertThat(ViewCodec.applyUpdate(next, ViewCodec.encodeSnapshot(base))).isNull();
  }

  @Test
  void refusesAnotherFormatVersion() {
    byte[] snapshot = ViewCodec.encodeSnapshot(base);
    snapshot[0] = 9;

    assertThatThrownBy(() -> ViewCodec.applyUpdate(null, snapshot))
        .hasMessageContaining("format version 9");
  }

  @Test
  void commitAndAbortExcludeEachOther() {
    ViewEditor committed = startTransfer();
    assertThat(committed.advanceTransfer(1, TransferState.FENCED)).isFalse();
    assertThat(committed.advanceTransfer(1, TransferState.COPYING)).isTrue();
    var aborted = new ViewEditor(committed.buildView());

    assertThat(committed.advanceTransfer(1, TransferState.FENCED)).isTrue();
    assertThat(committed.abortTransfer(1)).isFalse();
    assertThat(aborted.abortTransfer(1)).isTrue();
    assertThat(aborted.advanceTransfer(1, TransferState.FENCED)).isFalse();

    assertThat(committed.getPlacement(7).replicas())
        .contains(base.getPlacement(7).fallbacks().get(0));
    assertThat(aborted.getPlacement(7).replicas()).isEqualTo(base.getPlacement(7).replicas());
    assertThat(List.of(committed, aborted)).allMatch(editor -> editor.getPlacement(7).epoch() == 2);
  }

  @Test
  void deltaOfARebootHasOnlyThatMember() {
    ClusterView base = new TestRing(120, 3, 1, 256).getView();
    NodeDescriptor rebooted =
        base.getMembers().get(7).descriptor().withHostIdentity(new HostIdentity("", "boot"));
    var editor = new ViewEditor(base);
    editor.setMemberList(base.getMemberList().withMember(new Member(rebooted, MemberState.ACTIVE)));

    byte[] delta = ViewCodec.encodeDelta(base, editor.buildView());

    assertThat(delta).hasSizeLessThan(300);
    assertThat(ViewCodec.applyUpdate(base, delta).getMembers())
        .isEqualTo(editor.getMemberList().getMembers());
  }
}
