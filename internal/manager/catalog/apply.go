package catalog

import (
	"cmp"
	"errors"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	maxRequestIDLength = 64
	// resultPeriod is the least time for which a retry gets the original result.
	// Results are stored by period, and the last two periods are kept.
	resultPeriod = Time(time.Hour)
)

// executeCommand runs a command. An error other than a storage failure rejects it.
func (t *transaction) executeCommand(command *pb.Command) (*pb.CommandResult, error) {
	if err := t.checkNotRevoked(command.GetCaller(), t.predatesFormat(4)); err != nil {
		return nil, err
	}
	switch operation := command.GetOperation().(type) {
	case *pb.Command_Configure:
		return &pb.CommandResult{}, t.applySettings(operation.Configure)
	case *pb.Command_RegisterDepots:
		return &pb.CommandResult{}, t.registerDepots(operation.RegisterDepots)
	case *pb.Command_AdvanceTime:
		return &pb.CommandResult{}, cmp.Or(t.advanceTime(operation.AdvanceTime), t.reviewRules())
	case *pb.Command_ExpireFiles:
		return &pb.CommandResult{}, t.expireFiles(operation.ExpireFiles)
	case *pb.Command_CollectGarbage:
		value, err := t.collectGarbage(operation.CollectGarbage)
		return &pb.CommandResult{Value: &pb.CommandResult_CollectGarbage{CollectGarbage: value}}, err
	case *pb.Command_DequeueFrees:
		t.dequeueFrees(operation.DequeueFrees)
		return &pb.CommandResult{}, nil
	case *pb.Command_MakeDirectory:
		value, err := t.makeDirectory(operation.MakeDirectory)
		return &pb.CommandResult{Value: &pb.CommandResult_MakeDirectory{MakeDirectory: value}}, err
	case *pb.Command_Move:
		value, err := t.moveTree(operation.Move)
		return &pb.CommandResult{Value: &pb.CommandResult_Move{Move: value}}, err
	case *pb.Command_Remove:
		value, err := t.removeTree(operation.Remove)
		return &pb.CommandResult{Value: &pb.CommandResult_Remove{Remove: value}}, err
	case *pb.Command_ChangeAccess:
		value, err := t.changeAccess(operation.ChangeAccess)
		return &pb.CommandResult{Value: &pb.CommandResult_ChangeAccess{ChangeAccess: value}}, err
	case *pb.Command_SetChecksums:
		value, err := t.setChecksums(operation.SetChecksums)
		return &pb.CommandResult{Value: &pb.CommandResult_SetChecksums{SetChecksums: value}}, err
	case *pb.Command_RestoreTrash:
		value, err := t.restoreTrash(operation.RestoreTrash)
		return &pb.CommandResult{Value: &pb.CommandResult_RestoreTrash{RestoreTrash: value}}, err
	case *pb.Command_EmptyTrash:
		value, err := t.emptyTrash(operation.EmptyTrash)
		return &pb.CommandResult{Value: &pb.CommandResult_EmptyTrash{EmptyTrash: value}}, err
	case *pb.Command_FinishRestore:
		value, err := t.finishRestore(operation.FinishRestore)
		return &pb.CommandResult{Value: &pb.CommandResult_FinishRestore{FinishRestore: value}}, err
	case *pb.Command_ReleasePaths:
		value, err := t.releasePaths(operation.ReleasePaths)
		return &pb.CommandResult{Value: &pb.CommandResult_ReleasePaths{ReleasePaths: value}}, err
	case *pb.Command_RecordBackup:
		return &pb.CommandResult{}, t.recordBackup(operation.RecordBackup)
	case *pb.Command_PurgeTrash:
		value, err := t.purgeTrash(operation.PurgeTrash)
		return &pb.CommandResult{Value: &pb.CommandResult_PurgeTrash{PurgeTrash: value}}, err
	case *pb.Command_AbortUploads:
		value, err := t.abortUploads(operation.AbortUploads)
		return &pb.CommandResult{Value: &pb.CommandResult_AbortUploads{AbortUploads: value}}, err
	case *pb.Command_CollectEntries:
		return &pb.CommandResult{}, t.collectEntries()
	case *pb.Command_OpenUpload:
		value, err := t.openUpload(operation.OpenUpload)
		return &pb.CommandResult{Value: &pb.CommandResult_OpenUpload{OpenUpload: value}}, err
	case *pb.Command_UpdateUpload:
		return &pb.CommandResult{}, cmp.Or(t.updateUpload(operation.UpdateUpload), t.recordContest(operation.UpdateUpload.GetRequest()))
	case *pb.Command_RecordHeartbeats:
		return &pb.CommandResult{}, t.recordHeartbeats(operation.RecordHeartbeats)
	case *pb.Command_SaveFiles:
		value, err := t.saveFiles(operation.SaveFiles)
		return &pb.CommandResult{Value: &pb.CommandResult_SaveFiles{SaveFiles: value}}, err
	case *pb.Command_CloseUpload:
		return &pb.CommandResult{}, t.closeUpload(operation.CloseUpload)
	case *pb.Command_FinishRun:
		value, err := t.finishRun(operation.FinishRun)
		return &pb.CommandResult{Value: &pb.CommandResult_FinishRun{FinishRun: value}}, err
	case *pb.Command_Concatenate:
		value, err := t.concatenateFiles(operation.Concatenate)
		return &pb.CommandResult{Value: &pb.CommandResult_Concatenate{Concatenate: value}}, err
	case *pb.Command_MarkReplicas:
		return &pb.CommandResult{}, t.markReplicas(operation.MarkReplicas)
	case *pb.Command_AddReplicas:
		return &pb.CommandResult{}, t.addReplicas(operation.AddReplicas)
	case *pb.Command_RemoveReplicas:
		return &pb.CommandResult{}, t.removeReplicas(operation.RemoveReplicas)
	case *pb.Command_ChangePolicy:
		return t.changePolicy(operation.ChangePolicy)
	case *pb.Command_AddRule:
		value, err := t.addRule(operation.AddRule)
		return &pb.CommandResult{Value: &pb.CommandResult_AddRule{AddRule: value}}, err
	case *pb.Command_RemoveRule:
		taskID, err := t.removeRule(operation.RemoveRule.GetId())
		return &pb.CommandResult{Value: &pb.CommandResult_RemoveRule{RemoveRule: &pb.RemoveRuleResponse{TaskId: taskID}}}, err
	case *pb.Command_ReassessExtents:
		return &pb.CommandResult{}, t.reassessExtents(operation.ReassessExtents)
	case *pb.Command_SetDraining:
		id, err := t.setDraining(operation.SetDraining)
		return &pb.CommandResult{TaskId: id}, err
	case *pb.Command_StartTask:
		id, err := t.startRequestedTask(operation.StartTask)
		return &pb.CommandResult{TaskId: id}, err
	case *pb.Command_CancelTask:
		return &pb.CommandResult{}, t.cancelTask(operation.CancelTask)
	case *pb.Command_AdvanceTask:
		return &pb.CommandResult{}, t.advanceTask(operation.AdvanceTask)
	case *pb.Command_UpdateTask:
		return &pb.CommandResult{}, t.updateTask(operation.UpdateTask)
	case *pb.Command_ForgetDepots:
		t.forgetDepots(operation.ForgetDepots)
		return &pb.CommandResult{}, nil
	case *pb.Command_SetAuditBacklogs:
		t.setAuditBacklogs(operation.SetAuditBacklogs)
		return &pb.CommandResult{}, nil
	case *pb.Command_AddPrincipal:
		return &pb.CommandResult{}, t.addPrincipal(operation.AddPrincipal)
	case *pb.Command_CreateToken:
		return &pb.CommandResult{}, t.createToken(operation.CreateToken)
	case *pb.Command_Enroll:
		value, err := t.enrollPrincipal(operation.Enroll)
		return &pb.CommandResult{Value: &pb.CommandResult_Enroll{Enroll: value}}, err
	case *pb.Command_RevokePrincipal:
		return &pb.CommandResult{}, t.revokePrincipal(operation.RevokePrincipal)
	case *pb.Command_SetQuota:
		return &pb.CommandResult{}, t.setQuota(operation.SetQuota)
	case *pb.Command_Revalidate:
		return &pb.CommandResult{}, t.leaseDirectories(operation.Revalidate)
	case *pb.Command_ChangeUserGroup:
		return &pb.CommandResult{}, t.changeUserGroup(operation.ChangeUserGroup)
	case *pb.Command_ConfigureUserGroup:
		return &pb.CommandResult{}, t.configureUserGroup(operation.ConfigureUserGroup)
	case *pb.Command_RecordReads:
		return &pb.CommandResult{}, t.recordReads(operation.RecordReads)
	case *pb.Command_ReleaseHold:
		return &pb.CommandResult{}, t.releaseHold(operation.ReleaseHold)
	case *pb.Command_ConfirmModes:
		return &pb.CommandResult{}, t.confirmModes(operation.ConfirmModes)
	case *pb.Command_RepeatRevocations:
		return &pb.CommandResult{}, t.repeatRevocations(operation.RepeatRevocations)
	default:
		return nil, errUnknownCommand
	}
}

func (s *Store) applyEntry(entry consensus.Entry) (*pb.CommandResult, error) {
	command, err := getEntryCommand(entry)
	if err != nil {
		return nil, err
	}
	t := s.beginTransaction(Revision(entry.Index), command.GetCaller())
	defer func() { t.close() }()
	if len(entry.Command) == 0 {
		return &pb.CommandResult{Revision: entry.Index}, s.commitTransaction(t)
	}

	defer func(start time.Time) { s.pacer.recordCommand(command, len(entry.Command), start, time.Now()) }(time.Now())
	result, found, err := t.getResult(command)
	if err != nil {
		return nil, err
	}
	if found {
		result.Replayed = true
		s.reportOwnCommand(t, command, result)
		return result, s.commitTransaction(t)
	}

	if command.GetFormat() < t.commandFormat {
		// An earlier release proposed it just before it stopped. The result is not stored, so a retry can succeed.
		result = &pb.CommandResult{Revision: entry.Index}
		result.ErrorCode, result.ErrorMessage = encodeRejection(wrapUnavailable(errors.New("the command came from a manager that has not been upgraded")))
		return result, s.commitTransaction(t)
	}
	if err := t.beginCommand(command); err != nil {
		return nil, err
	}
	result, err = t.executeWithinBudget(countPricedRows(len(entry.Command), isBulkCommand(command, 0)), func() (result *pb.CommandResult, err error) {
		if result, err = t.executeCommand(command); err == nil {
			err = cmp.Or(t.settleMarks(), s.checkCallerQuota(t))
		}
		return result, err
	})
	if err == nil {
		err = t.applyRules()
	}
	if errors.Is(err, rowstore.ErrStorage) || errors.Is(err, errUnknownCommand) {
		return nil, err
	}
	budget := t.budget
	if err != nil {
		// A rejection is stored too. Otherwise a duplicate of the command could
		// take effect after its caller was told that it had failed.
		t.close()
		t = s.beginTransaction(Revision(entry.Index), nil)
		if err := t.beginCommand(command); err != nil {
			return nil, err
		}
		result = &pb.CommandResult{}
		result.ErrorCode, result.ErrorMessage = encodeRejection(err)
	}
	result.Revision = entry.Index
	s.reportOwnCommand(t, command, result)
	if !errors.Is(err, errWorkDebt) {
		t.addWorkDebt(budget)
		t.setMessage(encodeResultKey(t.time, command), result)
	}
	return result, s.commitTransaction(t)
}

// beginCommand selects the rules of a command's format.
func (t *transaction) beginCommand(command *pb.Command) error {
	t.proposeTime, t.batchDivisor = command.GetProposeTimeUnixNanos(), int(command.GetBatchDivisor())
	t.space, t.isFormat1Command = command.GetSpace(), command.GetFormat() == 0
	switch {
	case command.GetFormat() > FormatVersion:
		return errUnknownCommand
	case t.isFormat1Command:
		t.access, t.format1Space = t.NewAccess(nil), cmp.Or(command.GetOpenUpload().GetFormat1Space(), command.GetUpdateUpload().GetFormat1Space())
		return nil
	}
	if t.predatesFormat(2) {
		if err := t.beginFormat2(); err != nil {
			return err
		}
	}
	if t.predatesFormat(3) && command.GetFormat() >= 3 {
		if err := t.beginFormat3(); err != nil {
			return err
		}
	}
	if t.predatesFormat(4) && command.GetFormat() >= 4 {
		t.format, t.commandFormat = 4, 4 // no row needs a conversion
	}
	if t.firstReadDay == 0 && command.GetFormat() >= 5 {
		t.firstReadDay = exnode.GetDay(t.proposeTime)
	}
	if t.predatesFormat(5) && command.GetFormat() >= 5 {
		return t.beginFormat5()
	}
	return nil
}

func (s *Store) checkCallerQuota(t *transaction) error {
	if err := t.propagateChanges(); err != nil {
		return err
	}
	if t.isFormat1Command {
		return t.checkFormat1Growth(&reader{rows: rowstore.Reader{Source: s.db}, state: s.state})
	}
	return cmp.Or(t.checkQuota(t.caller.GetName(), t.charges.accounts[t.caller.GetName()]), t.checkGroupQuotas())
}
