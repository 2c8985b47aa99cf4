package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/test/fault/history"
)

const (
	neighborQuota    = 1 << 20
	maxNeighborDelay = 400 * time.Millisecond
	maxReplicaCount  = 16
)

// neighbor is an ordinary user who competes for space, and tries to change the archive of another.
type neighbor struct {
	*Workload
	client *client.Client
	random *rand.Rand
	root   string
	// isMember means that the user is in the archive's group.
	isMember bool
}

// enrollNeighbors returns one function per concurrent client, which sends its next request.
func (w *Workload) enrollNeighbors(ctx context.Context) (senders []func(context.Context) error, err error) {
	for _, quotaBytes := range []int64{neighborQuota, 0} {
		member, err := w.enrollUser(ctx, fmt.Sprint("neighbor-", quotaBytes), quotaBytes)
		if err != nil {
			return nil, err
		}
		requests := []func(neighbor, context.Context){neighbor.changeArchive, neighbor.readArchive}
		if quotaBytes > 0 {
			if err := w.archive.restrictFiles(ctx, member); err != nil {
				return nil, err
			}
			requests = append(requests, neighbor.exceedQuota, neighbor.exceedQuota)
		}
		if w.options.HasSurplus {
			requests = append(requests, neighbor.changeReplicaCount, neighbor.changeReplicaCount)
		}
		for index, send := range requests {
			n := neighbor{Workload: w, random: w.newRandom(fmt.Sprint("neighbor-", quotaBytes, "-", index)), root: w.options.Root + "/" + member.name}
			n.isMember = quotaBytes > 0
			if n.client, err = member.connect(n.random.IntN(len(w.options.SiteConfigs))); err != nil {
				return nil, err
			}
			senders = append(senders, func(ctx context.Context) error {
				time.Sleep(time.Duration(n.random.Int64N(int64(maxNeighborDelay))))
				send(n, ctx)
				return nil
			})
		}
	}
	return senders, nil
}

func (n neighbor) chooseArchivePart() string {
	return n.archive.root + "/" + formatPartName(n.random.IntN(archivePartCount))
}

// changeReplicaCount ignores the result. Whatever is accepted must not harm any file, which the other checks show.
func (n neighbor) changeReplicaCount(ctx context.Context) {
	if n.random.IntN(6) == 0 {
		_, _ = n.client.Trim(ctx, n.chooseArchivePart(), client.PolicyOptions{})
		return
	}
	replicaCount := 1 + n.history.MinReplicas + n.random.IntN(min(len(n.options.SiteConfigs), maxReplicaCount)-n.history.MinReplicas)
	_, _ = n.client.Augment(ctx, n.chooseArchivePart(), client.PolicyOptions{Replicas: replicaCount})
}

// exceedQuota overwrites one of more files than the quota allows, or removes one, and then checks the usage.
func (n neighbor) exceedQuota(ctx context.Context) {
	const fileCount = 8
	path := fmt.Sprint(n.root, "/", n.random.IntN(fileCount))
	if n.random.IntN(3) == 0 {
		_, _ = n.client.Remove(ctx, path, client.RemoveOptions{})
	} else {
		content := generateContent(path, 1+n.random.Int64N(4*neighborQuota/fileCount))
		_, _ = n.client.PutStream(ctx, bytes.NewReader(content), path, client.PutStreamOptions{})
	}
	if usage, err := n.client.Usage(ctx, n.root); err == nil {
		if usage.Bytes > neighborQuota {
			err = fmt.Errorf("%s holds %d bytes, and its owner's quota is %d", n.root, usage.Bytes, neighborQuota)
		}
		n.history.Assert(history.QuotasAreEnforced, err)
	}
}

// changeArchive attempts a change that the user has no permission for.
func (n neighbor) changeArchive(ctx context.Context) {
	var err error
	var request string
	switch path := n.chooseArchivePart(); n.random.IntN(5) {
	case 0:
		request = "rm -r " + path
		_, err = n.client.Remove(ctx, path, client.RemoveOptions{Recursive: true})
	case 1:
		request = "mv " + path
		_, err = n.client.Move(ctx, path, n.root+"-moved")
	case 2:
		request = "chmod " + path
		_, err = n.client.ChangeAccess(ctx, path, client.AccessChange{Mode: "777"})
	default:
		path = []string{path + "/added", n.archive.root + "/" + publicFileName}[n.random.IntN(2)]
		request = "put " + path
		_, err = n.client.PutStream(ctx, bytes.NewReader([]byte{0}), path, client.PutStreamOptions{})
	}
	n.assertOutcome(request, history.Denied, err)
}

// readArchive exports a file, which reveals its read keys, and so must succeed only for the users that its mode admits.
func (n neighbor) readArchive(ctx context.Context) {
	name, expected := []string{privateFileName, groupFileName, publicFileName}[n.random.IntN(3)], history.Denied
	if name == publicFileName || name == groupFileName && n.isMember {
		expected = history.Succeeded
	}
	_, err := n.client.Export(ctx, n.archive.root+"/"+name, io.Discard)
	n.assertOutcome("export "+name, expected, err)
}

// assertOutcome requires the expected outcome of a request, unless the catalog gave no verdict on its permissions.
func (n neighbor) assertOutcome(request string, expected history.Outcome, err error) {
	switch outcome := classifyOutcome(err); outcome {
	case history.Unknown, history.Refused:
	case expected:
		n.history.Assert(history.PermissionsAreEnforced, nil)
	default:
		n.history.Assert(history.PermissionsAreEnforced, errors.Join(fmt.Errorf("%s: %s, expected %s", request, outcome, expected), err))
	}
}
