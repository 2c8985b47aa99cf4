package directory

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// maxRevokedNamesPerReply bounds a reply. The depot's next heartbeat follows at once, and gets the next names.
const maxRevokedNamesPerReply = 4096

// describeCluster returns what the sender of request lacks. The digest that a depot echoes is this directory's
// incarnation, the number of revoked names that it has sent the depot, and a hash of the other fields.
func (s *Service) describeCluster(request *pb.HeartbeatRequest) *pb.ClusterInfo {
	revoked, revokedDigest := s.Directory.revocations.GetLog()
	incarnation, knownCount := binary.BigEndian.AppendUint64(nil, s.Directory.incarnation), 0
	if rest, isOwn := bytes.CutPrefix(request.GetClusterDigest(), incarnation); bytes.Equal(request.GetRevokedNamesDigest(), revokedDigest) {
		knownCount = len(revoked)
	} else if count, length := binary.Uvarint(rest); isOwn && length > 0 && count <= uint64(len(revoked)) {
		knownCount = int(count)
	}
	sentCount := min(len(revoked), knownCount+maxRevokedNamesPerReply)
	cluster := &pb.ClusterInfo{ManagerAddresses: s.ListManagers(), RevokedNames: revoked[knownCount:sentCount]}
	if s.GetEpoch != nil {
		cluster.Epoch = s.GetEpoch()
	}
	if s.GetDepotSet != nil {
		cluster.DepotSet = s.GetDepotSet()
	}
	hash := sha256.Sum256(fmt.Append(nil, cluster.GetManagerAddresses(), cluster.GetEpoch(), cluster.GetDepotSet().GetDigest()))
	cluster.Digest = append(binary.AppendUvarint(incarnation, uint64(sentCount)), hash[:16]...)
	return cluster
}
