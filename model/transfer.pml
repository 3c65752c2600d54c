/*
 * The ownership transfer of one partition. model/README.md maps each step to the code.
 *
 * Bounds: 4 nodes, TRANSFER_COUNT transfers, one write, one read after its OK, and DISK_LOSS_COUNT
 * empty or rolled-back disks. A step that is never taken is a lost message or a stuck node, and a
 * step that is taken late is a delayed message.
 *
 * Each MUTANT_* macro removes one rule of the protocol. model/run expects a violation for each.
 */

#ifndef TRANSFER_COUNT
#define TRANSFER_COUNT 2
#endif
#ifndef DISK_LOSS_COUNT
#define DISK_LOSS_COUNT 0
#endif

#define SINGLE_OWNER 1
#define WRITE_DURABLE 2
#define READ_CURRENT 4
#ifndef PROPERTIES
#define PROPERTIES (SINGLE_OWNER + WRITE_DURABLE + READ_CURRENT)
#endif
#define checkProperty(property, condition) assert(!((PROPERTIES) & property) || (condition))

/* A set of nodes is a bit mask. */
#define NODE_COUNT 4
#define ALL_NODES 15
#define toSet(node) (1 << (node))
#define contains(set, node) (((set) & toSet(node)) != 0)
#define hasTwo(set) (((set) & ((set) - 1)) != 0)

/*
 * The metadata log. A transfer adds 2 views; one more serves MUTANT_COMMIT_AFTER_ABORT. The state
 * COPYING has the epoch and the quorums of the view before it, so it is not a view of its own.
 */
#define VIEW_CAPACITY (2 * TRANSFER_COUNT + 2)
#define NO_VIEW 255
mtype = {STABLE, FENCED, UNSENT, PENDING, DIRECT, HINTED, OK};

typedef View {
  mtype state;
  byte epoch;
  byte replicas;
  byte nextReplicas /* Equal to replicas unless the state is FENCED. */
}
View views[VIEW_CAPACITY];
byte newestView;
byte startedTransferCount;

/* The set of FENCED views, each of which identifies a transfer, with a commit command in flight. */
short commitCommands;

#define getTarget(view) (views[view].nextReplicas & ~views[view].replicas)
#define getOwners(view) (views[view].replicas | views[view].nextReplicas)

#ifdef MUTANT_NO_JOINT_QUORUM
#define isQuorum(view, set) hasTwo((set) & views[view].replicas)
#else
#define isQuorum(view, set) \
  (hasTwo((set) & views[view].replicas) && \
   (views[view].state != FENCED || hasTwo((set) & views[view].nextReplicas)))
#endif

/*
 * Node state. Only the durable view is kept. Coordinators and the transfer target, which use the
 * latest view, can take any view, because gossip advances the latest view and a crash resets it.
 */
byte durableView[NODE_COUNT];
byte holders;      /* The nodes that durably hold the write. */
byte caughtUpNodes;
byte hintConfirmations[NODE_COUNT];
byte catchUpSources[NODE_COUNT];
byte diskLossCount;

#define getEpoch(node) views[durableView[node]].epoch

/* The final sync of the target of the view finalSyncView. */
byte finalSyncView = NO_VIEW;
byte finalSyncSources;
byte syncedSources;

/* Whether the target process that requested or confirmed the newest fence still has its disk. */
bool isFenceRequesterIntact;

/* The FENCED views whose target has kept its disk since before the fence. It counts in that view. */
byte witnessedFences;
#define isCounted(node) \
  (contains(caughtUpNodes, node) || \
   (contains(witnessedFences, durableView[node]) && contains(getTarget(durableView[node]), node)))

#ifdef MUTANT_SYNC_FROM_ONE_REPLICA
#define isFinalSyncComplete (syncedSources != 0)
#else
#define isFinalSyncComplete (syncedSources == finalSyncSources)
#endif

/*
 * The write. Its coordinator can hold any view; with NO_VIEW it ends as HINTED. Only the copies
 * that the acknowledgement needs are stored, since a further copy cannot break a property.
 */
mtype writeState = UNSENT;
byte writeView;
byte writeReplies;
byte lostReplies;  /* The nodes that lost their disk after they replied to the pending write. */

/* The read. Only replies without the write are kept, since only they can break READ_CURRENT. */
byte readView = NO_VIEW;
byte staleReplies;
bool isReadDirect;

#ifdef MUTANT_COUNT_OTHER_EPOCH
#define isEpochCounted(node, view) true
#else
#define isEpochCounted(node, view) (getEpoch(node) == views[view].epoch)
#endif

/* A node that is not caught up may have lost a fence along with its disk. */
#ifdef MUTANT_COUNT_WRITE_BEFORE_CATCH_UP
#define isWriteCounted(node, view) isEpochCounted(node, view)
#else
#define isWriteCounted(node, view) (isEpochCounted(node, view) && isCounted(node))
#endif

#ifdef MUTANT_VOLATILE_FENCE
#define isFenced(node, view) true
#else
#define isFenced(node, view) (getEpoch(node) >= views[view].epoch)
#endif

/* Arguments and temporaries of the current step. They are 0 between steps, so they add no states. */
byte node, peer, view;
byte loopView, loopNode, countedNodes, voters, quorumPairs, pair;

inline appendView(newState, epochIncrement, newReplicas, newNextReplicas) {
  views[newestView + 1].state = newState;
  views[newestView + 1].epoch = views[newestView].epoch + epochIncrement;
  views[newestView + 1].replicas = newReplicas;
  views[newestView + 1].nextReplicas = newNextReplicas;
  newestView++
}

inline clearFinalSync() {
  finalSyncView = NO_VIEW;
  finalSyncSources = 0;
  syncedSources = 0
}

#define isFinalSyncTarget(node) (finalSyncView != NO_VIEW && contains(getTarget(finalSyncView), node))

/* ---- Metadata leader ---- */

/* The nodes are symmetric at first, so the first source is node 0. */
#define canFenceTransfer \
  (views[newestView].state == STABLE && startedTransferCount < TRANSFER_COUNT && \
   contains(views[newestView].replicas, node) && (startedTransferCount > 0 || node == 0))

/* Safety does not depend on the bulk copy, so a transfer is fenced with nothing copied. */
inline fenceTransfer() {
  startedTransferCount++;
  witnessedFences = witnessedFences | toSet(newestView + 1);
  isFenceRequesterIntact = true;
#ifdef MUTANT_SKIP_FENCE
  appendView(FENCED, 0, views[newestView].replicas, ALL_NODES & ~toSet(node))
#else
  appendView(FENCED, 1, views[newestView].replicas, ALL_NODES & ~toSet(node))
#endif
}

/*
 * The final sync of a finished transfer can only copy data, and its commit command is rejected.
 * Dropping both shrinks the search. The mutants that give them an effect keep them.
 */
#ifdef MUTANT_ANY_TARGET_PROCESS_CATCHES_UP
#define isFinalSyncRelevant(view) (view == newestView || diskLossCount > 0)
#else
#define isFinalSyncRelevant(view) (view == newestView)
#endif

inline dropFinalSync() {
#ifndef MUTANT_COMMIT_AFTER_ABORT
  commitCommands = 0;
#endif
  isFenceRequesterIntact = false;
  clearFinalSync()
}

inline abortTransfer() {
  appendView(STABLE, 1, views[newestView].replicas, views[newestView].replicas);
  dropFinalSync()
}

#ifdef MUTANT_COMMIT_AFTER_ABORT
#define canCommitTransfer (contains(commitCommands, view) && newestView + 1 < VIEW_CAPACITY)
#elif defined(MUTANT_FORCE_WITHOUT_SYNC)
#define canCommitTransfer (view == newestView && views[view].state == FENCED)
#else
#define canCommitTransfer (contains(commitCommands, view) && view == newestView)
#endif

inline commitTransfer() {
  commitCommands = commitCommands & ~toSet(view);
  appendView(STABLE, 1, views[view].nextReplicas, views[view].nextReplicas);
  dropFinalSync()
}

/* ---- Views ---- */

/* Gossip can skip views. Handoff and catch-up start again at a new epoch. */
inline persistView() {
  hintConfirmations[node] = 0;
  catchUpSources[node] = 0;
  durableView[node] = view;
  if
  :: !contains(getOwners(view), node) -> caughtUpNodes = caughtUpNodes & ~toSet(node)
  :: else
  fi
}

/* ---- Transfer target ---- */

#define getFencedNodes(view) \
  (isFenced(0, view) | isFenced(1, view) << 1 | isFenced(2, view) << 2 | isFenced(3, view) << 3)

/* The sources are any 2 replicas, or all 3 if peer is the target. A forced transfer omits the old owner. */
#define getSources (views[view].replicas & ~toSet(peer))

#ifdef MUTANT_SYNC_BEFORE_BOTH_FENCES
#define areSourcesFenced true
#elif defined(MUTANT_SYNC_FROM_ONE_REPLICA)
#define areSourcesFenced ((getSources & getFencedNodes(view)) != 0)
#else
#define areSourcesFenced ((getSources & ~getFencedNodes(view)) == 0)
#endif

#define canStartFinalSync \
  (views[view].state == FENCED && isFinalSyncRelevant(view) && finalSyncView == NO_VIEW && areSourcesFenced)

inline startFinalSync() {
  finalSyncView = view;
  finalSyncSources = getSources
}

#ifdef MUTANT_SYNC_FROM_LOST_DISK
#define isValidSource(node) true
#else
#define isValidSource(node) (contains(caughtUpNodes, node) || finalSyncSources == views[finalSyncView].replicas)
#endif

#define canSyncTarget \
  (contains(finalSyncSources & ~syncedSources, node) && \
   isFenced(node, finalSyncView) && isValidSource(node))

#define isTargetFenced ((getTarget(finalSyncView) & getFencedNodes(finalSyncView)) != 0)

/* After a loss, the target waits for its writes in flight, and then reads the log's newest view. */
#define canConfirmFence \
  (views[newestView].state == FENCED && contains(getTarget(newestView) & ~lostReplies, node) && \
   !isFenceRequesterIntact && finalSyncView == NO_VIEW)

/*
 * Only a process that preceded the fence, or has confirmed it, knows that no earlier process of the
 * target has committed and acknowledged writes as a replica.
 * The target's own fence must be durable, or a crash would leave the flag with an older view.
 */
#ifdef MUTANT_ANY_TARGET_PROCESS_CATCHES_UP
#define canMarkCaughtUp isTargetFenced
#elif defined(MUTANT_TARGET_VOLATILE_FENCE)
#define canMarkCaughtUp isFenceRequesterIntact
#else
#define canMarkCaughtUp (isFenceRequesterIntact && isTargetFenced)
#endif

inline syncTarget() {
  syncedSources = syncedSources | toSet(node);
  holders = holders | (contains(holders, node) -> getTarget(finalSyncView) : 0);
  if
  :: isFinalSyncComplete ->
    caughtUpNodes = caughtUpNodes | (canMarkCaughtUp -> getTarget(finalSyncView) : 0);
    commitCommands = commitCommands | (finalSyncView == newestView -> toSet(finalSyncView) : 0);
    clearFinalSync()
  :: else
  fi
}

/* ---- Handoff: former owners, aborted targets and fallbacks ---- */

#define isHintHolder (contains(holders, node) && !contains(getOwners(durableView[node]), node))
#define getHintRecipients getOwners(durableView[node])

#define canConfirmHint \
  (isHintHolder && contains(getHintRecipients & ~hintConfirmations[node], peer) && \
   getEpoch(peer) == getEpoch(node) && contains(getOwners(durableView[peer]), peer))

inline confirmHint() {
  holders = holders | toSet(peer);
  hintConfirmations[node] = hintConfirmations[node] | toSet(peer)
}

#ifdef MUTANT_DELETE_BEFORE_HANDOFF
#define canDeleteHint isHintHolder
#else
#define canDeleteHint (isHintHolder && hintConfirmations[node] == getHintRecipients)
#endif

inline deleteHint() {
  holders = holders & ~toSet(node);
  hintConfirmations[node] = 0
}

/* ---- Disk loss and catch-up ---- */

inline loseDisk() {
  diskLossCount++;
  for (loopView : 0 .. newestView) {
    witnessedFences = witnessedFences & ~(contains(getTarget(loopView), node) -> toSet(loopView) : 0)
  }
  loopView = 0;
  durableView[node] = view;
  holders = holders & ~toSet(node);
  caughtUpNodes = caughtUpNodes & ~toSet(node);
  hintConfirmations[node] = 0;
  catchUpSources[node] = 0;
  isFenceRequesterIntact = isFenceRequesterIntact && !contains(getTarget(newestView), node);
  lostReplies = lostReplies | (writeReplies & toSet(node));
  if
  :: isFinalSyncTarget(node) -> clearFinalSync()
  :: else
  fi
}

#ifdef MUTANT_CATCH_UP_WITHOUT_TARGET
#define getCatchUpPeers(view) (views[view].replicas & ~toSet(node))
#else
#define getCatchUpPeers(view) (getOwners(view) & ~toSet(node))
#endif

/* A catch-up begins after the deadline of every write that the lost disk had answered. */
#define canCatchUp \
  (!contains(caughtUpNodes | lostReplies, node) && contains(views[durableView[node]].replicas, node) && \
   contains(getCatchUpPeers(durableView[node]) & ~catchUpSources[node], peer) && \
   getEpoch(peer) == getEpoch(node))

inline catchUp() {
  holders = holders | (contains(holders, peer) -> toSet(node) : 0);
  catchUpSources[node] = catchUpSources[node] | toSet(peer);
  if
  :: catchUpSources[node] == getCatchUpPeers(durableView[node]) ->
    caughtUpNodes = caughtUpNodes | toSet(node);
    catchUpSources[node] = 0
  :: else
  fi
}

/* ---- Coordinators ---- */

/* SINGLE_OWNER does not depend on the write, so a search for it alone omits the write. */
#define canStartWrite (writeState == UNSENT && (PROPERTIES) != SINGLE_OWNER)

/* Any node stores the write, whatever its own view. */
#define canStoreWrite(view) \
  (!contains(writeReplies, node) && \
   (view == NO_VIEW || (contains(getOwners(view), node) && isWriteCounted(node, view))))

inline storeWrite(coordinatorView) {
  writeView = coordinatorView;
  holders = holders | toSet(node);
  writeReplies = writeReplies | toSet(node);
  if
  :: writeView == NO_VIEW -> writeState = (hasTwo(writeReplies) -> HINTED : PENDING)
  :: else -> writeState = (isQuorum(writeView, writeReplies) -> OK : PENDING)
  fi;
  if
  :: writeState != PENDING -> writeView = 0; writeReplies = 0; lostReplies = 0
  :: else
  fi
}

#define canReplyWithoutWrite \
  (writeState == OK && !isReadDirect && (readView == NO_VIEW || readView == view) && \
   contains(getOwners(view) & ~holders & ~staleReplies, node) && isCounted(node) && isEpochCounted(node, view))

inline replyWithoutWrite() {
  readView = view;
  staleReplies = staleReplies | toSet(node)
}

/* ---- Clients that send to the replicas themselves ---- */

/*
 * Such a client has no view, and may send to any nodes. Each replica votes by its own view, and any
 * two equal votes are a quorum. The view of a direct request is that of its first reply.
 */
#ifdef MUTANT_VOTE_WHILE_FENCED
#define isVoter(node) contains(views[durableView[node]].replicas, node)
#else
#define isVoter(node) (views[durableView[node]].state == STABLE && contains(views[durableView[node]].replicas, node))
#endif

#ifdef MUTANT_VOTE_BEFORE_CATCH_UP
#define hasVote(node) isVoter(node)
#else
#define hasVote(node) (isVoter(node) && contains(caughtUpNodes, node))
#endif

#ifdef MUTANT_COUNT_UNEQUAL_VOTES
#define isVoteCounted(node, view) hasVote(node)
#else
#define isVoteCounted(node, view) (hasVote(node) && getEpoch(node) == views[view].epoch)
#endif

inline startDirectWrite() {
  holders = holders | toSet(node);
  writeView = durableView[node];
  writeReplies = toSet(node);
  writeState = DIRECT
}

#define canFinishDirectWrite \
  (writeState == DIRECT && !contains(writeReplies, node) && isVoteCounted(node, writeView))

inline finishDirectWrite() {
  holders = holders | toSet(node);
  writeState = OK;
  writeView = 0; writeReplies = 0; lostReplies = 0
}

#define canVoteWithoutWrite \
  (writeState == OK && !contains(holders | staleReplies, node) && \
   (readView == NO_VIEW -> hasVote(node) : isReadDirect && isVoteCounted(node, readView)))

inline voteWithoutWrite() {
  isReadDirect = true;
  readView = durableView[node];
  staleReplies = staleReplies | toSet(node)
}

/* ---- Properties ---- */

/* Two owners are two disjoint sets of nodes that can each get a write answered OK. */
inline checkSingleOwner() {
#if (PROPERTIES) & SINGLE_OWNER
  /* Bits 0 to 2: node 3 with node 0, 1 or 2 is a quorum. Bits 3 to 5: the other two nodes are. */
  for (loopView : 0 .. newestView) {
    countedNodes = 0;
    voters = 0;
    for (loopNode : 0 .. NODE_COUNT - 1) {
      countedNodes = countedNodes | (isWriteCounted(loopNode, loopView) -> toSet(loopNode) : 0);
      voters = voters | (isVoteCounted(loopNode, loopView) -> toSet(loopNode) : 0)
    }
    for (loopNode : 0 .. NODE_COUNT - 2) {
      pair = toSet(3) | toSet(loopNode);
      quorumPairs = quorumPairs |
        (isQuorum(loopView, countedNodes & pair) || hasTwo(voters & pair) -> toSet(loopNode) : 0) |
        (isQuorum(loopView, countedNodes & ~pair) || hasTwo(voters & ~pair) -> toSet(loopNode + 3) : 0)
    }
  }
  checkProperty(SINGLE_OWNER, (quorumPairs & (quorumPairs >> 3)) == 0);
  quorumPairs = 0; countedNodes = 0; pair = 0; loopView = 0; loopNode = 0
#else
  skip
#endif
}

inline checkWriteAndRead() {
  checkProperty(WRITE_DURABLE, (writeState != OK && writeState != HINTED) ||
    (diskLossCount == 0 -> hasTwo(holders) : holders != 0));
  checkProperty(READ_CURRENT, readView == NO_VIEW ||
    !(isReadDirect -> hasTwo(staleReplies) : isQuorum(readView, staleReplies)))
}

/* ---- Steps ---- */

/* Runs action atomically if guard holds. A counterexample lists these lines. */
#define step(name, guard, action) \
  :: d_step { \
    guard -> \
    printf(name); printf(" node=%d peer=%d view=%d\n", node, peer, view); \
    action; \
    checkWriteAndRead() \
  }

inline selectNode(variable) {
  if
  :: variable = 0
  :: variable = 1
  :: variable = 2
  :: variable = 3
  fi
}

inline selectView() {
  do
  :: view < newestView -> view++
  :: break
  od
}

active proctype runCluster() {
  d_step {
    views[0].state = STABLE;
    views[0].replicas = 7;
    views[0].nextReplicas = 7;
    caughtUpNodes = 7
  }
  do
  :: atomic {
    if
    step("abortTransfer", views[newestView].state == FENCED, abortTransfer())
    :: selectView();
      if
      step("commitTransfer", canCommitTransfer, commitTransfer(); checkSingleOwner())
      :: views[view].state == FENCED -> selectNode(peer);
        if
        step("startFinalSync", canStartFinalSync, startFinalSync())
        :: else
        fi
      :: else
      fi
    :: selectNode(node);
      if
      step("fenceTransfer", canFenceTransfer, fenceTransfer(); checkSingleOwner())
      step("confirmFence", canConfirmFence, isFenceRequesterIntact = true)
      step("syncTarget", canSyncTarget, syncTarget())
      step("deleteHint", canDeleteHint, deleteHint())
      step("startHintedWrite", canStartWrite, storeWrite(NO_VIEW))
      step("storeWrite", writeState == PENDING && canStoreWrite(writeView), storeWrite(writeView))
      step("startDirectWrite", canStartWrite && hasVote(node), startDirectWrite())
      step("finishDirectWrite", canFinishDirectWrite, finishDirectWrite())
      step("voteWithoutWrite", canVoteWithoutWrite, voteWithoutWrite())
      :: selectView();
        if
        step("persistView", view > durableView[node], persistView(); checkSingleOwner())
        step("startWrite", canStartWrite && canStoreWrite(view), storeWrite(view))
        step("replyWithoutWrite", canReplyWithoutWrite, replyWithoutWrite())
        step("loseDisk", diskLossCount < DISK_LOSS_COUNT && view <= durableView[node],
          loseDisk(); checkSingleOwner())
        :: else
        fi
      :: isHintHolder || !contains(caughtUpNodes, node) -> selectNode(peer);
        if
        step("confirmHint", canConfirmHint, confirmHint())
        step("catchUp", canCatchUp, catchUp(); checkSingleOwner())
        :: else
        fi
      fi
    fi;
    d_step { node = 0; peer = 0; view = 0 }
  }
  od
}
