package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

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
		return node.startEpoch(Rebuild{})
	})
}

// Rebuild describes the group that StartEpoch creates.
type Rebuild struct {
	// Epoch must exceed that of every earlier group. ReplacedEpoch is the highest that other nodes are known to have.
	Epoch, ReplacedEpoch uint64
	// Membership replaces the manager's own if it is newer.
	Membership *pb.RaftMembership
	// RemovedNames do not become members.
	RemovedNames []string
}

// StartEpoch makes a stopped manager the only voter of a new epoch, with its
// state machine and its whole log: any entry there may have been acknowledged.
//
// The other members become standbys. Once they hear of the new epoch they
// replace their state with this one, so whatever only they hold is lost.
func StartEpoch(config Config, rebuild Rebuild) error {
	return withStoppedNode(config, func(node stoppedNode) error {
		if config.StateMachine.AppliedIndex() == 0 {
			return fmt.Errorf("manager %q has an empty catalog, so a group cannot be rebuilt from it", config.Self.Name)
		}
		if err := node.applyWholeLog(); err != nil {
			return err
		}
		node.membership = SelectNewestMembership(node.membership, rebuild.Membership)
		return node.startEpoch(rebuild)
	})
}

// SelectNewestMembership returns the first of memberships with the highest index.
func SelectNewestMembership(memberships ...*pb.RaftMembership) *pb.RaftMembership {
	return slices.MaxFunc(memberships, func(a, b *pb.RaftMembership) int { return cmp.Compare(a.GetIndex(), b.GetIndex()) })
}

// LoadBackup discards the log of a stopped manager, and replaces its state with backup, the output of Snapshot.WriteTo.
func LoadBackup(config Config, backup io.Reader) error {
	return withStoppedNode(config, func(node stoppedNode) error {
		if err := node.log.Reset(&pb.RaftCheckpoint{}); err != nil {
			return err
		}
		return config.StateMachine.Restore(backup)
	})
}

// StoredState is what the disk of a stopped manager says about its group.
type StoredState struct {
	Last       *pb.RaftPosition // the end of the log
	Membership *pb.RaftMembership
	// Epoch is the highest that the manager has had, or has seen abandoned.
	Epoch uint64
}

// ReadStoredState reads the state of a stopped manager.
func ReadStoredState(config Config) (state StoredState, _ error) {
	err := withStoppedNode(config, func(node stoppedNode) error {
		epoch := max(getEpoch(node.membership.GetIndex()), getEpoch(config.StateMachine.AppliedIndex()), node.abandonedEpoch)
		state = StoredState{Last: node.log.LastPosition(), Membership: node.membership, Epoch: epoch}
		return nil
	})
	return state, err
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

func (n stoppedNode) startEpoch(rebuild Rebuild) error {
	self := n.config.Self
	self.Voter = true
	position := &pb.RaftPosition{Term: n.log.HardState().GetTerm() + 1, Index: rebuild.Epoch<<epochShift + 1}
	membership := &pb.RaftMembership{GroupId: newNonce(), Index: position.GetIndex(), Members: []*pb.RaftMember{encodeMember(self)}}
	if rebuild.Epoch > 0 {
		membership.ReplacedGroupIds, membership.ReplacedEpoch = listReplacedGroupIDs(n.membership), rebuild.ReplacedEpoch
	}
	membership.RemovedNames = rebuild.RemovedNames
	for _, member := range decodeMembers(n.membership) {
		member.Voter = false
		if member.Name != self.Name && !slices.Contains(rebuild.RemovedNames, member.Name) {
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
