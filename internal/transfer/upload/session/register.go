package session

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
	"github.com/suvela/depotfs/internal/transfer/upload/replicate"
)

// registerBatches lists the replicas of stored batches in the catalog, and commits the file if commit
// is set. It replaces the replicas that the manager cannot confirm, until none is deficient.
func (f *File) registerBatches(batches []*submittedBatch, commit *pb.FileCommit) (saveReply, error) {
	s := f.session
	var jobs []*replicate.Job
	for _, batch := range batches {
		jobs = append(jobs, &batch.job)
	}
	readable := listExtents(jobs)
	stall, leastDeficientCount, furthestOffset := stallClock{}, math.MaxInt, int64(0)
	for attempt := 0; ; attempt++ {
		reply, err := f.sendJobs(jobs, commit, attempt)
		if err != nil {
			return saveReply{}, err
		}
		deficient, err := reply.depots.DecodeExtents(reply.GetDeficientExtents())
		if err != nil {
			return saveReply{}, err
		}
		if inherited := reply.GetInheritedPolicy(); inherited != nil {
			f.SetPolicy(pbconv.DecodePolicy(inherited))
			if len(deficient) == 0 {
				jobs = nil
				continue
			}
		}
		if len(deficient) == 0 {
			reportRegistered(batches)
			return reply, nil
		}

		// The list may be truncated, so progress is either fewer extents or later ones.
		if len(deficient) < leastDeficientCount || deficient[0].Offset > furthestOffset {
			stall, attempt = stallClock{}, 0 // only attempts without progress make the manager wait longer for silent depots
			leastDeficientCount, furthestOffset = min(leastDeficientCount, len(deficient)), max(furthestOffset, deficient[0].Offset)
		} else if stall.elapsed > s.cluster.Timeout {
			return saveReply{}, f.newDeficiencyError(deficient[0])
		}
		stall.recordAttempt(reply.confirmTimeout + maxRetryInterval)
		replacement, err := f.replaceReplicas(deficient, readable, reply.silentNumbers)
		jobs = []*replicate.Job{replacement}
		if isRefusal(err) {
			// There is no other depot to use, so the only way on is for a silent one to answer.
			jobs, err = nil, wait.Sleep(f.ctx, wait.ComputeBackoff(baseRetryInterval, attempt, maxRetryInterval))
		}
		if err != nil {
			return saveReply{}, err
		}
	}
}

func reportRegistered(batches []*submittedBatch) {
	for _, batch := range batches {
		if batch.reportProgress(batch.byteCount); batch.OnRegistered != nil {
			batch.OnRegistered()
		}
	}
}

// listExtents returns the extents of jobs in order of offset.
func listExtents(jobs []*replicate.Job) (extents []*replicate.Extent) {
	for _, job := range jobs {
		extents = append(extents, job.Extents...)
	}
	slices.SortFunc(extents, func(a, b *replicate.Extent) int { return cmp.Compare(a.Offset, b.Offset) })
	return extents
}

// sendJobs sends one update with the replicas of stored jobs.
func (f *File) sendJobs(jobs []*replicate.Job, commit *pb.FileCommit, attempt int) (saveReply, error) {
	update := &pb.FileUpdate{Path: []byte(f.path), Extents: encodeExtents(listExtents(jobs)), Commit: commit, MinReplicas: uint32(f.minReplicas)}
	if commit == nil {
		update.PendingMode, update.Piece = f.pendingMode, f.piece
	}
	// The failure of another batch must not end this wait. The update could then follow those of the file's next attempt.
	reply, err := f.session.saveUpdate(f.parent, update, attempt)
	if update.Piece != nil {
		f.join = reply.GetJoin()
	}
	// Even after an error the replicas may be listed, so only a manager may free them.
	for _, job := range jobs {
		f.scheduler.Release(job)
		if err != nil && reply.GetContentId() == 0 { // not known to be registered
			f.scheduler.Abandon(job)
		}
	}
	return reply, err
}

func (f *File) newDeficiencyError(extent exnode.Extent) error {
	s := f.session
	return connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("no progress for %v: the extent at offset %d is confirmed at %d of %d sites",
		s.cluster.Timeout, extent.Offset, len(exnode.AssessHealth(extent.Replicas, s.minLease).Sites), f.minReplicas))
}

// replaceReplicas stores the missing replicas of deficient extents. Those in readable, which is in
// order of offset, still have their Data.
func (f *File) replaceReplicas(deficient []exnode.Extent, readable []*replicate.Extent, silentNumbers []uint32) (*replicate.Job, error) {
	job := &replicate.Job{Path: f.path, FailFast: true}
	for _, listed := range deficient {
		extent := &replicate.Extent{
			Offset: listed.Offset, Length: listed.Length, Digest: listed.Digest, Data: f.data, SentLength: listed.Length,
			Sources: listed.Replicas, Sites: exnode.AssessHealth(listed.Replicas, f.session.minLease).Sites,
		}
		compareOffset := func(other *replicate.Extent, offset int64) int { return cmp.Compare(other.Offset, offset) }
		if index, found := slices.BinarySearchFunc(readable, listed.Offset, compareOffset); found {
			extent.Data = readable[index].Data
		}
		for _, replica := range listed.Replicas {
			if replica.State == exnode.StateUnreachable || replica.State == exnode.StateUnknown {
				f.scheduler.RecordUnconfirmed(replica.Depot, silentNumbers)
			}
		}
		job.Extents = append(job.Extents, extent)
	}
	f.scheduler.Submit(job)
	return job, f.scheduler.Wait(f.ctx, job)
}

func encodeExtents(extents []*replicate.Extent) []*pb.StoredExtent {
	messages := make([]*pb.StoredExtent, len(extents))
	for index, extent := range extents {
		replicas := make([]*pb.StoredReplica, len(extent.Replicas))
		for position := range extent.Replicas {
			replica := &extent.Replicas[position]
			replicas[position] = &pb.StoredReplica{DepotNumber: replica.Depot.Number, KeySeed: replica.Seed[:]}
		}
		messages[index] = &pb.StoredExtent{Offset: extent.Offset, Length: extent.Length, Digest: extent.Digest[:], Replicas: replicas}
	}
	return messages
}

// announceExtent lets followers read an extent before its registration. The file's commit waits for
// the update, which would otherwise start a new pending file. The registration meets any failure again.
func (f *File) announceExtent(extent *replicate.Extent) {
	update := &pb.FileUpdate{
		Path: []byte(f.path), AnnouncedExtents: encodeExtents([]*replicate.Extent{extent}),
		MinReplicas: uint32(f.minReplicas), PendingMode: f.pendingMode,
	}
	f.registrations.Go(func() { _, _ = f.session.saveUpdate(f.parent, update, 0) })
}
