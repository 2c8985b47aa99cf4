package catalog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"runtime/debug"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/pacing"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// executeCommand runs a command. An error other than a storage failure rejects it.
func (t *transaction) executeCommand(command *pb.Command) (*pb.CommandResult, error) {
	if err := t.CheckNotRevoked(command.GetCaller(), t.PredatesFormat(4)); err != nil {
		return nil, err
	} else if err := t.checkRequestPaths(command); err != nil {
		return nil, err
	}
	switch operation := command.GetOperation().(type) {
	case *pb.Command_Configure:
		return &pb.CommandResult{}, t.ApplySettings(operation.Configure)
	case *pb.Command_RegisterDepots:
		return &pb.CommandResult{}, cmp.Or(t.RegisterDepots(operation.RegisterDepots), t.ExtendOpenDrains())
	case *pb.Command_AdvanceTime:
		return &pb.CommandResult{}, cmp.Or(t.advanceTime(operation.AdvanceTime), t.ReviewRules())
	case *pb.Command_ExpireFiles:
		return &pb.CommandResult{}, t.ExpireFiles(operation.ExpireFiles)
	case *pb.Command_CollectGarbage:
		value, err := t.CollectGarbage(operation.CollectGarbage)
		return &pb.CommandResult{Value: &pb.CommandResult_CollectGarbage{CollectGarbage: value}}, err
	case *pb.Command_DequeueFrees:
		t.DequeueFrees(operation.DequeueFrees)
		return &pb.CommandResult{}, nil
	case *pb.Command_MakeDirectory:
		value, err := t.MakeDirectory(operation.MakeDirectory)
		return &pb.CommandResult{Value: &pb.CommandResult_MakeDirectory{MakeDirectory: value}}, err
	case *pb.Command_Move:
		value, err := t.MoveTree(operation.Move)
		return &pb.CommandResult{Value: &pb.CommandResult_Move{Move: value}}, err
	case *pb.Command_Remove:
		value, err := t.RemoveTree(operation.Remove)
		return &pb.CommandResult{Value: &pb.CommandResult_Remove{Remove: value}}, err
	case *pb.Command_ChangeAccess:
		value, err := t.ChangeAccess(operation.ChangeAccess)
		return &pb.CommandResult{Value: &pb.CommandResult_ChangeAccess{ChangeAccess: value}}, err
	case *pb.Command_SetChecksums:
		value, err := t.SetChecksums(operation.SetChecksums)
		return &pb.CommandResult{Value: &pb.CommandResult_SetChecksums{SetChecksums: value}}, err
	case *pb.Command_RestoreTrash:
		value, err := t.RestoreTrash(operation.RestoreTrash)
		return &pb.CommandResult{Value: &pb.CommandResult_RestoreTrash{RestoreTrash: value}}, err
	case *pb.Command_EmptyTrash:
		value, err := t.EmptyTrash(operation.EmptyTrash)
		return &pb.CommandResult{Value: &pb.CommandResult_EmptyTrash{EmptyTrash: value}}, err
	case *pb.Command_FinishRestore:
		value, err := t.FinishRestore(operation.FinishRestore)
		return &pb.CommandResult{Value: &pb.CommandResult_FinishRestore{FinishRestore: value}}, err
	case *pb.Command_ReleasePaths:
		value, err := t.ReleasePaths(operation.ReleasePaths)
		return &pb.CommandResult{Value: &pb.CommandResult_ReleasePaths{ReleasePaths: value}}, err
	case *pb.Command_RecordBackup:
		return &pb.CommandResult{}, t.RecordBackup(operation.RecordBackup)
	case *pb.Command_PurgeTrash:
		value, err := t.PurgeTrash(operation.PurgeTrash)
		return &pb.CommandResult{Value: &pb.CommandResult_PurgeTrash{PurgeTrash: value}}, err
	case *pb.Command_AbortUploads:
		value, err := t.AbortUploads(operation.AbortUploads)
		return &pb.CommandResult{Value: &pb.CommandResult_AbortUploads{AbortUploads: value}}, err
	case *pb.Command_CollectEntries:
		return &pb.CommandResult{}, t.CollectEntries()
	case *pb.Command_OpenUpload:
		value, err := t.OpenUpload(operation.OpenUpload)
		return &pb.CommandResult{Value: &pb.CommandResult_OpenUpload{OpenUpload: value}}, err
	case *pb.Command_UpdateUpload:
		return &pb.CommandResult{}, cmp.Or(t.UpdateUpload(operation.UpdateUpload), t.RecordContest(operation.UpdateUpload.GetRequest()))
	case *pb.Command_RecordHeartbeats:
		return &pb.CommandResult{}, t.RecordHeartbeats(operation.RecordHeartbeats)
	case *pb.Command_SaveFiles:
		value, err := t.SaveFiles(operation.SaveFiles)
		return &pb.CommandResult{Value: &pb.CommandResult_SaveFiles{SaveFiles: value}}, err
	case *pb.Command_CloseUpload:
		return &pb.CommandResult{}, t.CloseUpload(operation.CloseUpload)
	case *pb.Command_FinishRun:
		value, err := t.FinishRun(operation.FinishRun)
		return &pb.CommandResult{Value: &pb.CommandResult_FinishRun{FinishRun: value}}, err
	case *pb.Command_Concatenate:
		value, err := t.ConcatenateFiles(operation.Concatenate)
		return &pb.CommandResult{Value: &pb.CommandResult_Concatenate{Concatenate: value}}, err
	case *pb.Command_MarkReplicas:
		return &pb.CommandResult{}, t.MarkReplicas(operation.MarkReplicas)
	case *pb.Command_AddReplicas:
		return &pb.CommandResult{}, t.AddReplicas(operation.AddReplicas)
	case *pb.Command_RemoveReplicas:
		return &pb.CommandResult{}, t.RemoveReplicas(operation.RemoveReplicas)
	case *pb.Command_ChangePolicy:
		return t.ChangePolicy(operation.ChangePolicy)
	case *pb.Command_AddRule:
		value, err := t.AddRule(operation.AddRule)
		return &pb.CommandResult{Value: &pb.CommandResult_AddRule{AddRule: value}}, err
	case *pb.Command_RemoveRule:
		taskID, err := t.RemoveRule(operation.RemoveRule.GetId())
		return &pb.CommandResult{Value: &pb.CommandResult_RemoveRule{RemoveRule: &pb.RemoveRuleResponse{TaskId: taskID}}}, err
	case *pb.Command_ReassessExtents:
		return &pb.CommandResult{}, t.ReassessExtents(operation.ReassessExtents)
	case *pb.Command_SetDraining:
		id, err := t.SetDraining(operation.SetDraining)
		return &pb.CommandResult{TaskId: id}, err
	case *pb.Command_StartTask:
		id, err := t.StartRequestedTask(operation.StartTask)
		return &pb.CommandResult{TaskId: id}, err
	case *pb.Command_CancelTask:
		return &pb.CommandResult{}, t.CancelTask(operation.CancelTask)
	case *pb.Command_AdvanceTask:
		return &pb.CommandResult{}, t.AdvanceTask(operation.AdvanceTask)
	case *pb.Command_UpdateTask:
		return &pb.CommandResult{}, t.UpdateTask(operation.UpdateTask)
	case *pb.Command_ForgetDepots:
		t.ForgetDepots(operation.ForgetDepots)
		return &pb.CommandResult{}, nil
	case *pb.Command_SetAuditBacklogs:
		t.SetAuditBacklogs(operation.SetAuditBacklogs)
		return &pb.CommandResult{}, nil
	case *pb.Command_AddPrincipal:
		return &pb.CommandResult{}, t.AddPrincipal(operation.AddPrincipal)
	case *pb.Command_CreateToken:
		return &pb.CommandResult{}, t.CreateToken(operation.CreateToken)
	case *pb.Command_Enroll:
		value, err := t.EnrollPrincipal(operation.Enroll)
		return &pb.CommandResult{Value: &pb.CommandResult_Enroll{Enroll: value}}, err
	case *pb.Command_RevokePrincipal:
		return &pb.CommandResult{}, t.RevokePrincipal(operation.RevokePrincipal)
	case *pb.Command_SetQuota:
		return &pb.CommandResult{}, t.SetQuota(operation.SetQuota)
	case *pb.Command_Revalidate:
		return &pb.CommandResult{}, t.leaseDirectories(operation.Revalidate)
	case *pb.Command_ChangeUserGroup:
		return &pb.CommandResult{}, t.ChangeUserGroup(operation.ChangeUserGroup)
	case *pb.Command_ConfigureUserGroup:
		return &pb.CommandResult{}, t.ConfigureUserGroup(operation.ConfigureUserGroup)
	case *pb.Command_RecordReads:
		return &pb.CommandResult{}, t.RecordReads(operation.RecordReads)
	case *pb.Command_ReleaseHold:
		return &pb.CommandResult{}, t.ReleaseHold(operation.ReleaseHold)
	case *pb.Command_ConfirmModes:
		return &pb.CommandResult{}, t.ConfirmModes(operation.ConfirmModes)
	case *pb.Command_RepeatRevocations:
		return &pb.CommandResult{}, t.RepeatRevocations(operation.RepeatRevocations)
	default:
		return nil, errUnknownCommand
	}
}

func (s *Store) applyEntry(entry consensus.Entry) (*pb.CommandResult, error) {
	command, err := getEntryCommand(entry)
	if err != nil {
		return nil, err
	}
	t := s.beginTransaction(core.Revision(entry.Index), command.GetCaller())
	defer func() { t.Close() }()
	if len(entry.Command) == 0 {
		return &pb.CommandResult{Revision: entry.Index}, s.commitTransaction(t)
	}

	defer func(start time.Time) { s.pacer.RecordCommand(command, len(entry.Command), start, time.Now()) }(time.Now())
	result, found, err := t.GetResult(command)
	if err != nil {
		return nil, err
	}
	if found {
		result.Replayed = true
		s.reportOwnCommand(t, command, result)
		return result, s.commitTransaction(t)
	}

	if command.GetFormat() < t.CommandFormat {
		// An earlier release proposed it just before it stopped. The result is not stored, so a retry can succeed.
		result = &pb.CommandResult{Revision: entry.Index}
		result.ErrorCode, result.ErrorMessage = core.EncodeRejection(core.WrapUnavailable(errors.New("the command came from a manager that has not been upgraded")))
		return result, s.commitTransaction(t)
	}
	if err := t.beginCommand(command); err != nil {
		return nil, err
	}
	err = recoverPanic(func() (err error) {
		if result, err = s.executeAndSettle(t, command, len(entry.Command)); err != nil {
			return err
		}
		t.trashedBytes = t.Charges.Space.Trash.CountBytes()
		defer func(budget core.WorkBudget) { t.Budget = budget }(t.Budget) // the flush adds no debt
		return t.flushChanges()
	})
	switch {
	case errors.Is(err, rowstore.ErrInconsistent) && (t.WriteErr == nil || errors.Is(t.WriteErr, rowstore.ErrInconsistent)):
		cmp.Or(s.config.Logger, slog.Default()).Error("rejected a command because of a bug in the catalog; please report it", "index", entry.Index, "error", err.Error())
		err = core.Reject(connect.CodeInternal, "the request had no effect because of a bug in the catalog; the managers have logged it for index %d", entry.Index)
	case errors.Is(err, rowstore.ErrStorage), errors.Is(err, errUnknownCommand):
		return nil, cmp.Or(t.WriteErr, err)
	}
	budget := t.Budget
	if err != nil {
		// A rejection is stored too. Otherwise a duplicate of the command could
		// take effect after its caller was told that it had failed.
		t.Close()
		t = s.beginTransaction(core.Revision(entry.Index), nil)
		if err := t.beginCommand(command); err != nil {
			return nil, err
		}
		result = &pb.CommandResult{}
		result.ErrorCode, result.ErrorMessage = core.EncodeRejection(err)
	}
	result.Revision = entry.Index
	s.reportOwnCommand(t, command, result)
	if !errors.Is(err, core.ErrWorkDebt) {
		t.AddWorkDebt(budget)
		t.SetMessage(core.EncodeResultKey(t.Time(), command), result)
	}
	return result, s.commitTransaction(t)
}

// executeAndSettle runs a command of encodedSize bytes, and then what must follow every command.
func (s *Store) executeAndSettle(t *transaction, command *pb.Command, encodedSize int) (*pb.CommandResult, error) {
	result, err := t.ExecuteWithinBudget(core.CountPricedRows(encodedSize, pacing.IsBulkCommand(command, 0)), func() (result *pb.CommandResult, err error) {
		if result, err = t.executeCommand(command); err == nil && command.GetAbortUploads() != nil && !t.PredatesFormat(6) {
			err = cmp.Or(t.SettleMarks(), t.PropagateChanges()) // it adds no data, and only lengthens the names of unpublished outputs
		} else if err == nil {
			err = cmp.Or(t.SettleMarks(), s.checkCallerQuota(t))
		}
		return result, err
	})
	if err != nil {
		return nil, err
	}
	return result, t.ApplyRules()
}

// recoverPanic returns a panic of run as an ErrInconsistent. One within Pebble is an ErrStorage, because other managers need not share it.
func recoverPanic(run func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			stack, wrap := debug.Stack(), rowstore.WrapInconsistency
			if bytes.Contains(stack, []byte(reflect.TypeFor[pebble.DB]().PkgPath())) {
				wrap = rowstore.WrapError
			}
			err = wrap(fmt.Errorf("panic: %v\n%s", cause, stack))
		}
	}()
	return run()
}

// beginCommand selects the rules of a command's format.
func (t *transaction) beginCommand(command *pb.Command) error {
	t.ProposeTime, t.BatchDivisor = command.GetProposeTimeUnixNanos(), int(command.GetBatchDivisor())
	t.Space, t.IsFormat1Command = command.GetSpace(), command.GetFormat() == 0
	switch {
	case command.GetFormat() > core.FormatVersion:
		return errUnknownCommand
	case t.IsFormat1Command:
		t.Access, t.Format1Space = t.NewAccess(nil), cmp.Or(command.GetOpenUpload().GetFormat1Space(), command.GetUpdateUpload().GetFormat1Space())
		return nil
	}
	if t.PredatesFormat(2) {
		if err := t.beginFormat2(); err != nil {
			return err
		}
	}
	if t.PredatesFormat(3) && command.GetFormat() >= 3 {
		if err := t.beginFormat3(); err != nil {
			return err
		}
	}
	if t.PredatesFormat(4) && command.GetFormat() >= 4 {
		t.Format, t.CommandFormat = 4, 4 // no row needs a conversion
	}
	if t.FirstReadDay == 0 && command.GetFormat() >= 5 {
		t.FirstReadDay = exnode.GetDay(t.ProposeTime)
	}
	if t.PredatesFormat(5) && command.GetFormat() >= 5 {
		if err := t.beginFormat5(); err != nil {
			return err
		}
	}
	if t.PredatesFormat(6) && command.GetFormat() >= 6 {
		t.Format, t.CommandFormat = 6, 6
		t.MarkEmptyDepotsAbsent()
		return t.DeleteDanglingTrashRecords()
	}
	return nil
}

func (s *Store) checkCallerQuota(t *transaction) error {
	if err := t.PropagateChanges(); err != nil {
		return err
	}
	if t.IsFormat1Command {
		return s.state.withRows(s.db).CheckFormat1Growth(t.Caller.GetName(), t.SumFormat1Usage)
	}
	return cmp.Or(t.CheckQuota(t.Caller.GetName(), t.Charges.Accounts[t.Caller.GetName()]), t.CheckGroupQuotas())
}
