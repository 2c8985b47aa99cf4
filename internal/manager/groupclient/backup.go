package groupclient

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/base/atomicfile"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/survey"
)

// Backup describes a backup file.
type Backup struct {
	Revision uint64 `json:"revision"`
	Bytes    int64  `json:"bytes"`

	lastContentID uint64
}

// BackUpCatalog writes a snapshot of the cluster's catalog to path, readable only by its
// owner. It replaces an existing file only with a complete, verified snapshot.
func (c Client) BackUpCatalog(ctx context.Context, cluster ClusterID, path string) (Backup, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return Backup{}, fmt.Errorf("%q exists and is not a regular file; a backup is verified before it gets its name", path)
	}
	var backup Backup
	err := atomicfile.Replace(path, func(file *os.File) (err error) {
		backup, err = c.writeBackup(ctx, cluster, file)
		return err
	})
	if err == nil && backup.lastContentID != 0 {
		if err = c.recordBackup(ctx, backup); err != nil {
			err = fmt.Errorf("%q is complete, but the managers have not recorded it; repeat the command: %w", path, err)
		}
	}
	return backup, err
}

func (c Client) recordBackup(ctx context.Context, backup Backup) error {
	leader, err := c.WaitForLeader(ctx)
	if err != nil || leader.Status.GetHealth().GetStorageFault() != "" { // such a group commits nothing, so it purges nothing either
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	_, err = c.newService(leader.Address).RecordBackup(ctx, &pb.RecordBackupRequest{LastContentId: backup.lastContentID})
	return err
}

func (c Client) writeBackup(ctx context.Context, cluster ClusterID, file *os.File) (Backup, error) {
	leader, err := c.WaitForLeader(ctx)
	if err != nil {
		return Backup{}, err
	}
	header, err := formatBackupHeader(BackupHeader{cluster, &pb.RaftMembership{Index: leader.Status.GetAppliedIndex(), Members: leader.Status.GetMembers()}})
	if err != nil {
		return Backup{}, err
	}
	headerLength, err := io.WriteString(file, header)
	if err != nil {
		return Backup{}, err
	}
	backup, err := c.downloadSnapshot(ctx, leader, file)
	if err != nil {
		return Backup{}, err
	}
	if err := catalog.VerifySnapshot(io.NewSectionReader(file, int64(headerLength), backup.Bytes)); err != nil {
		return Backup{}, err
	}
	backup.Bytes += int64(headerLength)
	return backup, nil
}

func (c Client) downloadSnapshot(ctx context.Context, leader survey.Reply, destination io.Writer) (backup Backup, err error) {
	stallErr := connect.NewError(connect.CodeUnavailable, fmt.Errorf("the manager at %s sent nothing for %v", leader.Address, c.Timeout))
	ctx, reportProgress, stop := wait.WithStallTimeout(ctx, c.Timeout, stallErr)
	defer stop()
	stream, err := c.newService(leader.Address).BackUpCatalog(ctx, &pb.BackUpCatalogRequest{})
	if err != nil {
		return backup, cmp.Or(context.Cause(ctx), err)
	}
	defer stream.Close()
	for stream.Receive() {
		reportProgress()
		count, err := destination.Write(stream.Msg().GetData())
		if err != nil {
			return backup, err
		}
		backup.Revision, backup.lastContentID = stream.Msg().GetRevision(), stream.Msg().GetLastContentId()
		backup.Bytes += int64(count)
	}
	return backup, cmp.Or(context.Cause(ctx), stream.Err())
}
