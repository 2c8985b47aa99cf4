package groupclient

import (
	"bufio"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A backup is one header line, which names the cluster and its managers, followed by a snapshot
// of the catalog. A backup of version 1 is the snapshot alone, and one of version 2 or 3 names no managers.
const (
	backupMagic   = "depotfs catalog backup "
	backupVersion = 6
	// MaxBackupHeaderBytes is the buffer size that ReadBackupHeader needs.
	MaxBackupHeaderBytes = 1 << 20
)

// ClusterID identifies a cluster by the public key of its certificate authority.
type ClusterID string

// DeriveClusterID returns the ID of the cluster that authority belongs to.
func DeriveClusterID(authority *x509.Certificate) ClusterID {
	hash := sha256.Sum256(authority.RawSubjectPublicKeyInfo)
	return ClusterID(fmt.Sprintf("%x", hash[:16]))
}

// BackupHeader describes the cluster that wrote a backup.
type BackupHeader struct {
	Cluster    ClusterID          // empty for version 1
	Membership *pb.RaftMembership // nil before version 4
}

func formatBackupHeader(header BackupHeader) (string, error) {
	membership, err := proto.Marshal(header.Membership)
	return fmt.Sprintf("%s%d cluster %s %s\n", backupMagic, backupVersion, header.Cluster, base64.StdEncoding.EncodeToString(membership)), err
}

// ReadBackupHeader advances source to the snapshot.
func ReadBackupHeader(source *bufio.Reader) (header BackupHeader, err error) {
	if start, _ := source.Peek(len(backupMagic)); string(start) != backupMagic {
		return header, nil // the snapshot's reader reports a short or foreign file
	}
	line, err := source.ReadSlice('\n')
	if err != nil {
		return header, fmt.Errorf("read backup header: %w", err)
	}
	fields := strings.Fields(string(line[len(backupMagic):]))
	switch {
	case len(fields) > 0 && !slices.Contains([]string{fmt.Sprint(backupVersion), "5", "4", "3", "2"}, fields[0]):
		return header, fmt.Errorf("backup version is %.20s, expected %d", fields[0], backupVersion)
	case len(fields) < 3 || len(fields) > 4 || fields[1] != "cluster":
		return header, fmt.Errorf("backup header %.100q is damaged", line)
	case len(fields) == 4:
		header.Membership = &pb.RaftMembership{}
		if encoded, err := base64.StdEncoding.DecodeString(fields[3]); err != nil || proto.Unmarshal(encoded, header.Membership) != nil {
			return BackupHeader{}, fmt.Errorf("the last field of backup header %.100q is damaged; a backup without that field can be restored", line)
		}
	}
	header.Cluster = ClusterID(fields[2])
	return header, nil
}
