// Package pbconv converts between protocol messages and exnode types.
package pbconv

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

var (
	fileTypes = map[pb.FileType]exnode.FileType{
		pb.FileType_FILE_TYPE_FILE:      exnode.TypeFile,
		pb.FileType_FILE_TYPE_DIRECTORY: exnode.TypeDirectory,
		pb.FileType_FILE_TYPE_SYMLINK:   exnode.TypeSymlink,
	}
	replicaStates = map[pb.ReplicaState]exnode.ReplicaState{
		pb.ReplicaState_REPLICA_STATE_UNKNOWN:     exnode.StateUnknown,
		pb.ReplicaState_REPLICA_STATE_VERIFIED:    exnode.StateVerified,
		pb.ReplicaState_REPLICA_STATE_UNREACHABLE: exnode.StateUnreachable,
		pb.ReplicaState_REPLICA_STATE_CORRUPT:     exnode.StateCorrupt,
		pb.ReplicaState_REPLICA_STATE_ABSENT:      exnode.StateAbsent,
	}
	encodedFileTypes     = invertMap(fileTypes)
	encodedReplicaStates = invertMap(replicaStates)
)

func invertMap[K, V comparable](forward map[K]V) map[V]K {
	inverse := make(map[V]K, len(forward))
	for key, value := range forward {
		inverse[value] = key
	}
	return inverse
}

// ConvertStrings converts between slices of string or byte slice types, such as sites and their names.
func ConvertStrings[To, From ~string | ~[]byte](values []From) []To {
	var converted []To
	for _, value := range values {
		converted = append(converted, To(value))
	}
	return converted
}

// EncodeFileType converts a file type. The empty type is unspecified.
func EncodeFileType(fileType exnode.FileType) pb.FileType { return encodedFileTypes[fileType] }

// EncodeReplicaState converts a replica state.
func EncodeReplicaState(state exnode.ReplicaState) pb.ReplicaState {
	return encodedReplicaStates[state]
}

// DecodeReplicaState converts a replica state.
func DecodeReplicaState(state pb.ReplicaState) exnode.ReplicaState { return replicaStates[state] }

// EncodeAttributes converts attributes to a message.
func EncodeAttributes(attributes exnode.Attributes) *pb.Attributes {
	return &pb.Attributes{
		Type:              EncodeFileType(attributes.Type),
		Mode:              EncodeMode(attributes.Mode),
		ModTimeSeconds:    attributes.ModTime.Unix(),
		ModTimeNanos:      uint32(attributes.ModTime.Nanosecond()),
		LinkTarget:        []byte(attributes.LinkTarget),
		Metadata:          encodeMetadata(attributes.Metadata),
		SourceFingerprint: attributes.SourceFingerprint,
	}
}

// DecodeAttributes converts a message to attributes.
func DecodeAttributes(message *pb.Attributes) exnode.Attributes {
	return exnode.Attributes{
		Type:              fileTypes[message.GetType()],
		Mode:              DecodeMode(message.GetMode()),
		ModTime:           time.Unix(message.GetModTimeSeconds(), int64(message.GetModTimeNanos())),
		LinkTarget:        string(message.GetLinkTarget()),
		Metadata:          decodeMetadata(message.GetMetadata()),
		SourceFingerprint: message.GetSourceFingerprint(),
	}
}

func encodeMetadata(metadata map[string]string) (entries []*pb.MetadataEntry) {
	for key, value := range metadata {
		entries = append(entries, &pb.MetadataEntry{Key: key, Value: value})
	}
	slices.SortFunc(entries, func(a, b *pb.MetadataEntry) int { return cmp.Compare(a.GetKey(), b.GetKey()) })
	return entries
}

func decodeMetadata(entries []*pb.MetadataEntry) map[string]string {
	if len(entries) == 0 {
		return nil
	}
	metadata := make(map[string]string, len(entries))
	for _, entry := range entries {
		metadata[entry.GetKey()] = entry.GetValue()
	}
	return metadata
}

// EncodePolicy converts a policy to a message.
func EncodePolicy(policy exnode.Policy) *pb.Policy {
	return &pb.Policy{
		MinReplicas:    uint32(policy.MinReplicas),
		TargetReplicas: uint32(policy.TargetReplicas),
		PinnedSites:    ConvertStrings[string](policy.PinnedSites),
		ExcludedSites:  ConvertStrings[string](policy.ExcludedSites),
		RetentionNanos: int64(policy.Retention),
		RuleSites:      ConvertStrings[string](policy.RuleSites),
		RuleReplicas:   uint32(policy.RuleReplicas),
	}
}

// DecodePolicy converts a message to a policy.
func DecodePolicy(message *pb.Policy) exnode.Policy {
	return exnode.Policy{
		MinReplicas:    int(message.GetMinReplicas()),
		TargetReplicas: int(message.GetTargetReplicas()),
		PinnedSites:    ConvertStrings[exnode.Site](message.GetPinnedSites()),
		ExcludedSites:  ConvertStrings[exnode.Site](message.GetExcludedSites()),
		Retention:      time.Duration(message.GetRetentionNanos()),
		RuleSites:      ConvertStrings[exnode.Site](message.GetRuleSites()),
		RuleReplicas:   int(message.GetRuleReplicas()),
	}
}

// DecodeFile converts a message to a file, without its extents.
func DecodeFile(message *pb.File) exnode.File {
	return exnode.File{
		Path:               string(message.GetPath()),
		Attributes:         DecodeAttributes(message.GetAttributes()),
		Size:               message.GetSize(),
		Owner:              message.GetOwner(),
		Version:            exnode.Version(message.GetVersion()),
		Content:            exnode.ContentID(message.GetContentId()),
		Policy:             DecodePolicy(message.GetPolicy()),
		ExtentCount:        message.GetExtentCount(),
		Group:              message.GetGroup(),
		Unreadable:         message.GetUnreadable(),
		AwaitsConfirmation: message.GetAwaitsConfirmation(),
		HasSourceMode:      message.GetHasSourceMode(),
		Tree:               decodeTree(message.GetTree()),
		Checksums:          DecodeChecksums(message.GetChecksums()),
		HasLateMD5:         message.GetChecksums().GetIsMd5Late(),
		LastReadDay:        exnode.Day(message.GetLastReadDay()),
		OutputPath:         string(message.GetPath()[:min(len(message.GetPath()), int(message.GetOutputPathLength()))]),
	}
}

// DecodeDepot converts a message to a depot.
func DecodeDepot(message *pb.Depot) (exnode.Depot, error) {
	id, err := exnode.ParseBytes[exnode.DepotID](message.GetId())
	if err != nil {
		return exnode.Depot{}, fmt.Errorf("depot %d: %w", message.GetNumber(), err)
	}
	return exnode.Depot{ID: id, Site: exnode.Site(message.GetSite()), Address: message.GetAddress()}, nil
}

// DepotTable resolves the depot numbers in one response.
type DepotTable map[uint32]*pb.Depot

// NewDepotTable indexes the depots of a response by number.
func NewDepotTable(depots []*pb.Depot) DepotTable {
	table := make(DepotTable, len(depots))
	for _, depot := range depots {
		table[depot.GetNumber()] = depot
	}
	return table
}

// DecodeExtents converts messages to extents.
func (t DepotTable) DecodeExtents(messages []*pb.Extent) ([]exnode.Extent, error) {
	extents := make([]exnode.Extent, len(messages))
	for index, message := range messages {
		var err error
		if extents[index], err = t.decodeExtent(message); err != nil {
			return nil, fmt.Errorf("extent at offset %d: %w", message.GetOffset(), err)
		}
	}
	return extents, nil
}

func (t DepotTable) decodeExtent(message *pb.Extent) (exnode.Extent, error) {
	digest, err := exnode.ParseDigest(message.GetDigest())
	if err != nil {
		return exnode.Extent{}, err
	}
	replicas := make([]exnode.Replica, len(message.GetReplicas()))
	for index, replica := range message.GetReplicas() {
		if replicas[index], err = t.decodeReplica(replica); err != nil {
			return exnode.Extent{}, err
		}
	}
	return exnode.Extent{Offset: message.GetOffset(), Length: message.GetLength(), Digest: digest, Replicas: replicas}, nil
}

func (t DepotTable) decodeReplica(message *pb.Replica) (exnode.Replica, error) {
	depot, err := DecodeDepot(t[message.GetDepotNumber()])
	if err != nil {
		return exnode.Replica{}, err
	}
	readKey, err := exnode.ParseBytes[exnode.ReadKey](message.GetReadKey())
	return exnode.Replica{
		Depot:          depot,
		ReadKey:        readKey,
		State:          DecodeReplicaState(message.GetState()),
		LeaseRemaining: time.Duration(message.GetLeaseRemainingNanos()),
	}, err
}
