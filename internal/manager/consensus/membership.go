package consensus

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/atomicfile"
	"github.com/suvela/depotfs/internal/base/jsonfile"
	"github.com/suvela/depotfs/internal/base/platform"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const membershipFileVersion = 1

// Member is one manager of a group.
type Member struct {
	// Name is the name in the manager's certificate. It identifies the member.
	Name    string
	Site    exnode.Site
	Address string
	// Voter is false for a standby, which holds a full copy but has no vote.
	Voter bool
}

// deriveMemberID returns the Raft node ID for a name. IDs lie in [2^62, 2^63),
// clear of those that Raft reserves and of placeholderID.
func deriveMemberID(name string) uint64 {
	hash := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(hash[:])>>2 | 1<<62
}

func findMember(members []Member, name string) int {
	return slices.IndexFunc(members, func(member Member) bool { return member.Name == name })
}

func encodeMember(member Member) *pb.RaftMember {
	return &pb.RaftMember{Name: member.Name, Site: string(member.Site), Address: member.Address, Voter: member.Voter}
}

func encodeMembers(members []Member) []*pb.RaftMember {
	encoded := make([]*pb.RaftMember, len(members))
	for i, member := range members {
		encoded[i] = encodeMember(member)
	}
	return encoded
}

func decodeMember(member *pb.RaftMember) Member {
	return Member{Name: member.GetName(), Site: exnode.Site(member.GetSite()), Address: member.GetAddress(), Voter: member.GetVoter()}
}

// decodeMembers shows a change of voters only once it is complete.
func decodeMembers(membership *pb.RaftMembership) []Member {
	members := make([]Member, len(membership.GetMembers()))
	for i, member := range membership.GetMembers() {
		if members[i] = decodeMember(member); isJoint(membership) {
			members[i].Voter = slices.Contains(membership.GetOutgoingVoters(), member.GetName())
		}
	}
	return members
}

// voterSet holds the names of voters.
type voterSet []string

func (v voterSet) hasMajority(condition func(name string) bool) bool {
	count := 0
	for _, name := range v {
		if condition(name) {
			count++
		}
	}
	return 2*count > len(v)
}

func isJoint(membership *pb.RaftMembership) bool { return len(membership.GetOutgoingVoters()) > 0 }

// listVoterSets returns the voters and, for a joint membership, the previous ones. A quorum is a majority of each.
func listVoterSets(membership *pb.RaftMembership) []voterSet {
	voters := make(voterSet, 0, len(membership.GetMembers()))
	for _, member := range membership.GetMembers() {
		if member.GetVoter() {
			voters = append(voters, member.GetName())
		}
	}
	if isJoint(membership) {
		return []voterSet{voters, membership.GetOutgoingVoters()}
	}
	return []voterSet{voters}
}

func buildConfState(membership *pb.RaftMembership) *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, member := range membership.GetMembers() {
		id, isOutgoing := deriveMemberID(member.GetName()), slices.Contains(membership.GetOutgoingVoters(), member.GetName())
		if isOutgoing {
			state.VotersOutgoing = append(state.VotersOutgoing, id)
		}
		switch {
		case member.GetVoter():
			state.Voters = append(state.Voters, id)
		case isOutgoing:
			state.LearnersNext = append(state.LearnersNext, id)
		default:
			state.Learners = append(state.Learners, id)
		}
	}
	return state
}

// loadNewestMembership returns the newer of logged and the membership in the file at path, which may be absent.
func loadNewestMembership(path string, logged *pb.RaftMembership) (_ *pb.RaftMembership, abandonedEpoch uint64, _ error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return logged, 0, nil
	} else if err != nil {
		return nil, 0, err
	}
	if err := jsonfile.CheckVersion(path, "format_version", membershipFileVersion); err != nil {
		return nil, 0, err
	}
	file := &pb.RaftMembershipFile{}
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, file); err != nil {
		return nil, 0, fmt.Errorf("parse membership file %s: %w", path, err)
	}
	if logged.GetIndex() >= file.GetMembership().GetIndex() {
		return logged, file.GetAbandonedEpoch(), nil
	}
	return file.GetMembership(), file.GetAbandonedEpoch(), nil
}

func saveMembership(path string, membership *pb.RaftMembership, abandonedEpoch uint64) error {
	file := &pb.RaftMembershipFile{FormatVersion: membershipFileVersion, Membership: membership, AbandonedEpoch: abandonedEpoch}
	data, err := protojson.MarshalOptions{Multiline: true, UseProtoNames: true}.Marshal(file)
	if err != nil {
		return err
	}
	if err := atomicfile.WritePrivate(path, data); err != nil {
		return fmt.Errorf("write membership file %s: %w", path, err)
	}
	return platform.SyncDirectory(filepath.Dir(path))
}
