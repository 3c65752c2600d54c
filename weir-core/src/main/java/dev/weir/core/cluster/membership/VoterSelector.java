package dev.weir.core.cluster.membership;

import dev.weir.core.cluster.metadata.MetadataLog;
import dev.weir.core.cluster.metadata.RaftMember;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.HostMap;
import dev.weir.core.ring.Member;
import dev.weir.core.ring.MemberList;
import dev.weir.core.ring.MemberState;
import dev.weir.core.ring.Voter;
import dev.weir.core.runtime.Futures;
import io.microraft.MembershipChangeMode;
import io.microraft.report.RaftGroupMembers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the metadata log on 5 nodes, or on 3 in a small cluster, spread over zones and hosts. It
 * runs on the leader and makes one change at a time: a successor joins as a learner and is promoted
 * before its predecessor is removed.
 */
final class VoterSelector {
  private static final Logger LOGGER = LoggerFactory.getLogger(VoterSelector.class);
  private static final long PROBE_TIMEOUT_MS = 1_000;

  /** Longer than a restart, so that routine maintenance moves no voter that has a spare. */
  private static final long REPLACE_AFTER_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** A node that could not join the log is tried sooner only if no other can replace a voter. */
  private static final long FAILED_LEARNER_BACKOFF_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** One shared host outweighs the shared zones of all voters. */
  private static final int SHARED_HOST_WEIGHT = 100;

  private final NodeContext context;
  private final MetadataLog log;
  private final Predicate<NodeId> isFailing;

  /** Since when each voter has been unreachable, failing or outside the log. */
  private final Map<Voter, Long> absentSinceNanos = new HashMap<>();

  private final Set<NodeId> unreachableCandidates = new HashSet<>();
  private final Map<NodeId, Long> learnerFailureNanos = new HashMap<>();

  /** {@code isFailing} also selects a node that answers, but cannot sync its disk. */
  VoterSelector(NodeContext context, MetadataLog log, Predicate<NodeId> isFailing) {
    this.isFailing = isFailing;
    this.context = context;
    this.log = log;
  }

  static List<Voter> chooseInitialVoters(MemberList memberList) {
    List<Voter> voters = new ArrayList<>();
    while (voters.size() < getRequiredCount(memberList)) {
      voters.add(new Voter(findCandidate(memberList, voters, Set.of()).orElseThrow(), 1));
    }
    return voters;
  }

  /** Five voters would give one of 3 hosts the majority, if the others have one node each. */
  private static int getRequiredCount(MemberList memberList) {
    List<Member> members = memberList.getMembers(MemberState.ACTIVE);
    Collection<Long> nodeCounts =
        members.stream()
            .map(member -> memberList.getHosts().getHostId(member.descriptor()))
            .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
            .values();
    boolean hasDominantHost = nodeCounts.size() == 3 && Collections.frequency(nodeCounts, 1L) == 2;
    return members.size() >= 5 && !hasDominantHost ? 5 : 3;
  }

  /** Returns the active non-voter that shares a host, and then a zone, with the fewest voters. */
  private static Optional<NodeId> findCandidate(
      MemberList memberList, List<Voter> voters, Set<NodeId> excluded) {
    List<NodeDescriptor> taken = listDescriptors(memberList, voters);
    return listCandidates(memberList, taken, excluded)
        .min(Comparator.comparingInt(node -> computeOverlap(memberList, node, taken)))
        .map(NodeDescriptor::id);
  }

  /** Returns an active non-voter that would have less overlap than a voter that it replaces. */
  private static Optional<NodeId> findBetterCandidate(
      MemberList memberList, List<Voter> voters, Set<NodeId> excluded) {
    List<NodeDescriptor> taken = listDescriptors(memberList, voters);
    return listCandidates(memberList, taken, excluded)
        .filter(
            node -> {
              List<NodeDescriptor> all = Stream.concat(taken.stream(), Stream.of(node)).toList();
              int overlap = computeOverlap(memberList, node, all);
              return taken.stream()
                  .anyMatch(voter -> computeOverlap(memberList, voter, all) > overlap);
            })
        .min(Comparator.comparingInt(node -> computeOverlap(memberList, node, taken)))
        .map(NodeDescriptor::id);
  }

  private static Stream<NodeDescriptor> listCandidates(
      MemberList memberList, List<NodeDescriptor> voters, Set<NodeId> excluded) {
    return memberList.getMembers(MemberState.ACTIVE).stream()
        .map(Member::descriptor)
        .filter(node -> !voters.contains(node) && !excluded.contains(node.id()));
  }

  private static List<NodeDescriptor> listDescriptors(MemberList memberList, List<Voter> voters) {
    return voters.stream()
        .map(it -> memberList.getMember(it.node()))
        .filter(Objects::nonNull)
        .map(Member::descriptor)
        .toList();
  }

  /** Weighs the {@code voters} that fail together with {@code node}. */
  private static int computeOverlap(
      MemberList memberList, NodeDescriptor node, List<NodeDescriptor> voters) {
    HostMap hosts = memberList.getHosts();
    return voters.stream()
        .mapToInt(
            it ->
                (hosts.getHostId(it).equals(hosts.getHostId(node)) ? SHARED_HOST_WEIGHT : 0)
                    + (it.zone().equals(node.zone()) ? 1 : 0))
        .sum();
  }

  private static int computeVoterOverlap(MemberList memberList, Voter voter, List<Voter> voters) {
    Member member = memberList.getMember(voter.node());
    return member == null
        ? 0
        : computeOverlap(memberList, member.descriptor(), listDescriptors(memberList, voters));
  }

  /** Returns the committed members of the log, learners included. */
  List<Voter> getVoters() {
    return log.getCommittedMembers().getMembers().stream().map(RaftMember::toVoter).toList();
  }

  /** Returns whether a majority remains if one more voter fails. */
  boolean hasSpareVoter() {
    List<Voter> voting =
        log.getCommittedMembers().getVotingMembers().stream().map(RaftMember::toVoter).toList();
    long presentCount = voting.stream().filter(voter -> !isFailing.test(voter.node())).count();
    return 2 * (presentCount - 1) > voting.size();
  }

  /** Probes the voters, and makes the next change that they need, if any. */
  CompletableFuture<?> runRound(ClusterView view) {
    List<Voter> voters = getVoters();
    List<NodeId> nodes = voters.stream().map(Voter::node).toList();
    return context
        .rpc()
        .callAll(nodes, LocalVoter.GET_STATUS, true, PROBE_TIMEOUT_MS)
        .thenCompose(
            statuses -> {
              absentSinceNanos.keySet().retainAll(voters);
              for (Voter voter : voters) {
                LocalVoter.Status status = statuses.get(voter.node());
                if (status != null && status.role() != null && !isFailing.test(voter.node())) {
                  absentSinceNanos.remove(voter);
                } else {
                  absentSinceNanos.putIfAbsent(voter, context.loop().getNanos());
                }
              }
              return makeNextChange(view, voters);
            });
  }

  private CompletableFuture<?> makeNextChange(ClusterView view, List<Voter> voters) {
    MemberList memberList = view.getMemberList();
    for (Voter voter : voters) {
      if (!log.getCommittedMembers().getVotingMembers().contains(new RaftMember(voter))) {
        if (needsReplacement(memberList, voter)) {
          learnerFailureNanos.put(voter.node(), context.loop().getNanos());
          return changeMembers(voter, MembershipChangeMode.REMOVE_MEMBER);
        }
        return absentSinceNanos.containsKey(voter)
            ? CompletableFuture.completedFuture(null)
            : changeMembers(voter, MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER);
      }
    }
    Voter worst =
        Collections.max(
            voters,
            Comparator.<Voter, Boolean>comparing(absentSinceNanos::containsKey)
                .thenComparing(voter -> needsReplacement(memberList, voter))
                .thenComparingInt(voter -> computeVoterOverlap(memberList, voter, voters))
                .thenComparing(voter -> !voter.equals(log.getSelf())));
    int requiredCount = getRequiredCount(memberList);
    if (voters.size() > requiredCount) {
      return changeMembers(worst, MembershipChangeMode.REMOVE_MEMBER);
    }
    boolean needsLearner =
        voters.size() < requiredCount
            || voters.stream().anyMatch(it -> needsReplacement(memberList, it));
    long nowNanos = context.loop().getNanos();
    learnerFailureNanos.values().removeIf(it -> nowNanos - it > FAILED_LEARNER_BACKOFF_NANOS);
    Set<NodeId> excluded = new HashSet<>(unreachableCandidates);
    excluded.addAll(learnerFailureNanos.keySet());
    if (needsLearner) {
      Optional<NodeId> candidate = findCandidate(memberList, voters, excluded);
      if (candidate.isEmpty()) {
        learnerFailureNanos.clear();
      }
      return addLearner(view, candidate);
    }
    // An absent voter would be the one to leave, which may not improve the spread.
    return absentSinceNanos.isEmpty()
        ? addLearner(view, findBetterCandidate(memberList, voters, excluded))
        : CompletableFuture.completedFuture(null);
  }

  private boolean needsReplacement(MemberList memberList, Voter voter) {
    long now = context.loop().getNanos();
    return !memberList.hasState(voter.node(), MemberState.ACTIVE)
        || now - absentSinceNanos.getOrDefault(voter, now) > REPLACE_AFTER_NANOS
        || (isFailing.test(voter.node()) && !hasSpareVoter());
  }

  private CompletableFuture<?> addLearner(ClusterView view, Optional<NodeId> candidate) {
    if (candidate.isEmpty()) {
      unreachableCandidates.clear();
      return CompletableFuture.completedFuture(null);
    }
    NodeId node = candidate.get();
    return Futures.toOptional(
            context.loop(), context.rpc().call(node, LocalVoter.GET_STATUS, true, PROBE_TIMEOUT_MS))
        .thenCompose(
            status -> {
              if (status.isEmpty() || status.get().durableEpoch() == 0 || isFailing.test(node)) {
                unreachableCandidates.add(node);
                return CompletableFuture.completedFuture(null);
              }
              return changeMembers(
                  new Voter(node, view.getEpoch() + 1), MembershipChangeMode.ADD_LEARNER);
            });
  }

  private CompletableFuture<RaftGroupMembers> changeMembers(
      Voter voter, MembershipChangeMode mode) {
    LOGGER.info("changing the metadata voters: {} {}", mode, voter.node());
    return log.changeMembers(voter, mode);
  }
}
