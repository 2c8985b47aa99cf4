package groupclient

import (
	"bufio"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"strings"
)

// A backup is one header line, which names the cluster, followed by a snapshot
// of the catalog. A backup of version 1 is the snapshot alone, and one of version 2 holds a snapshot of version 2.
const (
	backupMagic   = "depotfs catalog backup "
	backupVersion = 4
)

// ClusterID identifies a cluster by the public key of its certificate authority.
type ClusterID string

// DeriveClusterID returns the ID of the cluster that authority belongs to.
func DeriveClusterID(authority *x509.Certificate) ClusterID {
	hash := sha256.Sum256(authority.RawSubjectPublicKeyInfo)
	return ClusterID(fmt.Sprintf("%x", hash[:16]))
}

func formatBackupHeader(cluster ClusterID) string {
	return fmt.Sprintf("%s%d cluster %s\n", backupMagic, backupVersion, cluster)
}

// ReadBackupHeader advances source to the snapshot and returns the cluster that
// wrote the backup. The ID is empty for a backup of version 1.
func ReadBackupHeader(source *bufio.Reader) (cluster ClusterID, err error) {
	if start, _ := source.Peek(len(backupMagic)); string(start) != backupMagic {
		return "", nil // the snapshot's reader reports a short or foreign file
	}
	line, err := source.ReadSlice('\n')
	if err != nil {
		return "", fmt.Errorf("read backup header: %w", err)
	}
	fields := strings.Fields(string(line[len(backupMagic):]))
	switch {
	case len(fields) > 0 && fields[0] != fmt.Sprint(backupVersion) && fields[0] != "3" && fields[0] != "2":
		return "", fmt.Errorf("backup version is %.20s, expected %d", fields[0], backupVersion)
	case len(fields) != 3 || fields[1] != "cluster":
		return "", fmt.Errorf("backup header %.100q is damaged", line)
	default:
		return ClusterID(fields[2]), nil
	}
}
