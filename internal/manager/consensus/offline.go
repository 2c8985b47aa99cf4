package consensus

import (
	"errors"
	"fmt"
	"io"

	"github.com/suvela/depotfs/internal/manager/consensus/raftlog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// ErrAlreadyMember is returned by Bootstrap on a manager that has belonged to a group.
var ErrAlreadyMember = errors.New("this manager already belongs to a group")

// EpochLength is the number of log indexes in an epoch.
const EpochLength = 1 << epochShift

// stoppedNode is the stored state of a manager that is not running.
type stoppedNode struct {
	config     Config
	log        *raftlog.Log
	membership *pb.RaftMembership // the newest known, or nil

	abandonedEpoch uint64
}

func withStoppedNode(config Config, operation func(stoppedNode) error) error {
	config = config.applyDefaults()
	log, applied, err := config.openLog()
	if err != nil {
		return err
	}
	membership, abandonedEpoch, err := loadNewestMembership(config.MembershipPath, applied.GetMembership())
	if err == nil {
		err = operation(stoppedNode{config: config, log: log, membership: membership, abandonedEpoch: abandonedEpoch})
	}
	return errors.Join(err, log.Close())
}

// Bootstrap creates a group whose only member is config.Self. It is the only
// way to create one, so a lost disk can never start a second, empty catalog.
func Bootstrap(config Config) error {
	return withStoppedNode(config, func(node stoppedNode) error {
		if node.membership != nil || config.StateMachine.AppliedIndex() > 0 {
			return fmt.Errorf("%w: see %s and %s", ErrAlreadyMember, config.Directory, config.MembershipPath)
		}
		return node.startEpoch(0, 0)
	})
}

// ForceNewGroup makes a stopped manager the only voter of a new epoch, with its
// state machine and its whole log: any entry there may have been acknowledged.
//
// The other members become standbys. Once they hear of the new epoch they
// replace their state with this one, so whatever only they hold is lost.
// highestPeerIndex is the highest log index that any of them is known to have.
func ForceNewGroup(config Config, highestPeerIndex uint64) error {
	return withStoppedNode(config, func(node stoppedNode) error {
		if config.StateMachine.AppliedIndex() == 0 {
			return fmt.Errorf("manager %q has an empty catalog, so a group cannot be rebuilt from it", config.Self.Name)
		}
		if err := node.applyWholeLog(); err != nil {
			return err
		}
		return node.startNextEpoch(highestPeerIndex, 0)
	})
}

// RestoreGroup is like ForceNewGroup, but first replaces the manager's state
// with backup, the output of Snapshot.WriteTo, and discards its log.
// The members are those of the newest among its own membership and otherMemberships.
func RestoreGroup(config Config, backup io.Reader, highestPeerIndex, skippedEpochCount uint64, otherMemberships ...*pb.RaftMembership) error {
	return withStoppedNode(config, func(node stoppedNode) error {
		if err := config.StateMachine.Restore(backup); err != nil {
			return err
		}
		for _, membership := range otherMemberships {
			if membership.GetIndex() > node.membership.GetIndex() {
				node.membership = membership
			}
		}
		return node.startNextEpoch(highestPeerIndex, skippedEpochCount)
	})
}

// ReadStatus returns what EncodeStatus can tell from the disk of a stopped manager.
func ReadStatus(config Config) (*pb.GetGroupStatusResponse, error) {
	status := &pb.GetGroupStatusResponse{Name: config.Self.Name, AppliedIndex: config.StateMachine.AppliedIndex()}
	return status, withStoppedNode(config, func(node stoppedNode) error {
		status.Last, status.Members = node.log.LastPosition(), node.membership.GetMembers()
		return nil
	})
}

func (n stoppedNode) startNextEpoch(highestPeerIndex, skippedEpochCount uint64) error {
	ownEpoch, peerEpoch := getEpoch(max(n.membership.GetIndex(), n.config.StateMachine.AppliedIndex())), getEpoch(highestPeerIndex)
	return n.startEpoch(max(ownEpoch, n.abandonedEpoch, peerEpoch+skippedEpochCount)+1, peerEpoch)
}

func (n stoppedNode) applyWholeLog() error {
	stateMachine, lastIndex := n.config.StateMachine, n.log.LastPosition().GetIndex()
	for stateMachine.AppliedIndex() < lastIndex {
		logEntries, err := n.log.Entries(stateMachine.AppliedIndex()+1, lastIndex+1, maxApplyingBytes)
		if err != nil {
			return err
		}
		entries := make([]Entry, len(logEntries))
		for i, logEntry := range logEntries {
			_, entries[i] = decodeEntry(logEntry)
		}
		if _, err := stateMachine.Apply(entries); err != nil {
			return err
		}
	}
	return nil
}

func (n stoppedNode) startEpoch(epoch, replacedEpoch uint64) error {
	self := n.config.Self
	self.Voter = true
	position := &pb.RaftPosition{Term: n.log.HardState().GetTerm() + 1, Index: epoch<<epochShift + 1}
	membership := &pb.RaftMembership{GroupId: newNonce(), Index: position.GetIndex(), Members: []*pb.RaftMember{encodeMember(self)}}
	if epoch > 0 {
		membership.ReplacedGroupIds, membership.ReplacedEpoch = listReplacedGroupIDs(n.membership), replacedEpoch
	}
	if n.config.FormerName != "" {
		membership.RemovedNames = []string{n.config.FormerName}
	}
	for _, member := range decodeMembers(n.membership) {
		member.Voter = false
		if member.Name != self.Name && member.Name != n.config.FormerName {
			membership.Members = append(membership.Members, encodeMember(member))
		}
	}
	if err := n.log.InstallCheckpoint(&pb.RaftCheckpoint{Position: position, Membership: membership}, func() error {
		if _, err := n.config.StateMachine.Apply([]Entry{{Index: position.GetIndex()}}); err != nil {
			return err
		}
		return n.config.StateMachine.Sync()
	}); err != nil {
		return err
	}
	return saveMembership(n.config.MembershipPath, membership, 0)
}
