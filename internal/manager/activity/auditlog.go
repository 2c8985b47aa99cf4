package activity

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"path"
	"slices"
	"strconv"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/clock"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

var (
	operationOneof = (&pb.Command{}).ProtoReflect().Descriptor().Oneofs().ByName("operation")
	resultOneof    = (&pb.CommandResult{}).ProtoReflect().Descriptor().Oneofs().ByName("value")

	// loggedFields are the fields of requests and results that a line shows. The others are cursors, conditions and secrets.
	loggedFields = []protoreflect.Name{
		"path", "destination", "bytes", "files", "entries", "recursive", "purge", "owner", "group", "users", "remove",
		"name", "role", "site", "sites", "replicas", "quota_bytes", "draining", "node_name",
		"id", "kind", "includes", "excludes", "lifetime_nanos", "retention_nanos", "min_replicas",
	}
	// embeddedFields hold messages with more such fields.
	embeddedFields = []protoreflect.Name{"request", "change", "grant", "scope", "depots"}
)

// RecordCommand is [catalog.StoreConfig.OnOwnCommand]. It logs the changes that users ask for, and whatever fills the trash.
func (r *Recorder) RecordCommand(applied catalog.AppliedCommand) {
	command, isChange := applied.Command, applied.Command.GetCaller() != nil
	operation := command.ProtoReflect().WhichOneof(operationOneof)
	var attributes []slog.Attr
	switch request := command.GetOperation().(type) {
	case *pb.Command_SaveFiles:
		attributes, isChange = describeSave(request.SaveFiles, applied)
	case *pb.Command_ExpireFiles:
		r.recordExpiries(applied)
		return
	case *pb.Command_OpenUpload, *pb.Command_UpdateUpload, *pb.Command_CloseUpload, *pb.Command_FinishRun,
		*pb.Command_Revalidate, *pb.Command_SetChecksums:
		isChange = false
	case *pb.Command_Move:
		attributes = append(attributes, formatText("path", string(request.Move.GetSource())), slog.Int64("bytes", applied.TreeBytes))
	case *pb.Command_StartTask, *pb.Command_AddRule:
		attributes, isChange = append(attributes, slog.Int64("bytes", applied.TreeBytes)), isChange && !command.GetStartTask().GetDryRun()
	case *pb.Command_ChangeAccess:
		var mode []byte
		for _, change := range request.ChangeAccess.GetModeChanges() {
			mode = fmt.Appendf(mode, "-%03o+%03o", change.GetClearBits(), change.GetSetBits()|change.GetSearchBits())
		}
		attributes = append(attributes, slog.String("mode", string(mode)))
	case *pb.Command_SetDraining:
		if id := request.SetDraining.GetDepots().GetDepotId(); len(id) > 0 {
			attributes = append(attributes, formatText("depot_id", fmt.Sprintf("%x", id)))
		}
	case *pb.Command_RevokePrincipal:
		attributes = append(attributes, formatText("revoked_device", request.RevokePrincipal.GetDevice()))
	}
	if !isChange && applied.TrashedBytes <= 0 {
		return
	} else if applied.Result.GetReplayed() {
		attributes = slices.DeleteFunc(attributes, func(attribute slog.Attr) bool { return attribute.Key == "bytes" })
		attributes = append(attributes, slog.Bool("is_retry", true))
	}
	attributes = appendFields(attributes, command.ProtoReflect().Get(operation).Message())
	if result := applied.Result.ProtoReflect(); result.WhichOneof(resultOneof) != nil {
		attributes = appendFields(attributes, result.Get(result.WhichOneof(resultOneof)).Message())
	}
	if applied.TrashedBytes > 0 {
		attributes = append(attributes, slog.Int64("trashed_bytes", applied.TrashedBytes))
	}
	r.queueLine(command.GetCaller(), string(operation.Name()), append(attributes, slog.Uint64("revision", applied.Result.GetRevision()))...)
}

// RecordManagerRemoval logs the one change that is no command of the catalog.
func (r *Recorder) RecordManagerRemoval(caller *pb.Caller, name string) {
	r.queueLine(caller, "remove_manager", formatText("name", name))
}

// recordExpiries writes one line for each directory. The common ancestor of a whole batch, which spans users, would name none of them.
func (r *Recorder) recordExpiries(applied catalog.AppliedCommand) {
	roots, byteCounts := map[string]string{}, map[string]int64{} // by directory
	for expiredPath, byteCount := range applied.ExpiredBytes {
		directory := path.Dir(expiredPath)
		roots[directory], byteCounts[directory] = findCommonAncestor(roots[directory], expiredPath), byteCounts[directory]+byteCount
	}
	for _, directory := range slices.Sorted(maps.Keys(roots)) {
		r.queueLine(nil, "expire_files", formatText("path", roots[directory]), slog.Int64("bytes", byteCounts[directory]),
			slog.Int64("trashed_bytes", byteCounts[directory]), slog.Uint64("revision", applied.Result.GetRevision()))
	}
}

// describeSave sums the updates that succeeded. Declarations alone are no change.
func describeSave(command *pb.SaveFilesCommand, applied catalog.AppliedCommand) (_ []slog.Attr, isChange bool) {
	var root string
	fileCount := 0
	for index, result := range applied.Result.GetSaveFiles().GetResults() {
		update := command.GetFiles()[index]
		if result.GetErrorCode() != 0 || update.GetCommit() == nil && update.GetSeal() == nil && len(update.GetExtents()) == 0 {
			continue
		}
		root = findCommonAncestor(root, string(update.GetPath()))
		if result.GetVersion() != 0 && result.GetContentId() != 0 {
			fileCount++
		}
	}
	return []slog.Attr{formatText("path", root), slog.Int("files", fileCount), slog.Int64("bytes", applied.SavedBytes)}, root != ""
}

// appendFields adds the loggedFields that message has, unless attributes has their keys already.
func appendFields(attributes []slog.Attr, message protoreflect.Message) []slog.Attr {
	for _, name := range slices.Concat(loggedFields, embeddedFields) {
		field, key := message.Descriptor().Fields().ByName(name), string(name)
		if field == nil || !message.Has(field) || slices.ContainsFunc(attributes, func(other slog.Attr) bool { return other.Key == key }) {
			continue
		}
		switch value := message.Get(field).Interface().(type) {
		case protoreflect.Message:
			attributes = appendFields(attributes, value)
		case protoreflect.List:
			attributes = append(attributes, formatText(key, formatList(value)))
		case protoreflect.EnumNumber:
			if known := field.Enum().Values().ByNumber(value); known != nil {
				attributes = append(attributes, slog.String(key, string(known.Name())))
			}
		case []byte, string:
			attributes = append(attributes, formatText(key, fmt.Sprintf("%s", value)))
		default:
			attributes = append(attributes, slog.Any(key, value))
		}
	}
	return attributes
}

func formatList(list protoreflect.List) (text string) {
	for index := 0; index < list.Len() && len(text) < exnode.MaxPathLength; index++ {
		text += fmt.Sprintf(",%s", list.Get(index).Interface())
	}
	return text[1:]
}

// formatText escapes text as Go does in a string literal. JSON alone would keep some control characters, and lose bytes that are not UTF-8.
func formatText(key, text string) slog.Attr {
	quoted := strconv.Quote(text[:min(len(text), exnode.MaxPathLength)])
	return slog.String(key, quoted[1:len(quoted)-1])
}

// findCommonAncestor returns the longest path that both are within. An empty path stands for none, and a staged one for its final path.
func findCommonAncestor(root, other string) string {
	if staged, _ := exnode.ParseStagedPath(other); staged.FinalPath != "" {
		other = staged.FinalPath
	}
	if root == "" || other == "" {
		return root + other
	}
	for root != "/" && !exnode.IsWithin(other, root) {
		root = path.Dir(root)
	}
	return root
}

func (r *Recorder) queueLine(caller *pb.Caller, action string, attributes ...slog.Attr) {
	line := slog.NewRecord(clock.Wall(), slog.LevelInfo, "audit", 0)
	if caller != nil {
		line.Add("user", caller.GetName(), "device", cmp.Or(caller.GetDevice(), identity.InitialDevice))
	}
	line.Add("action", action)
	line.AddAttrs(attributes...)
	select {
	case r.lines <- line:
	default:
		r.droppedCount.Add(1)
	}
}

// RunLog writes the lines to logger until ctx has ended and none is queued.
func (r *Recorder) RunLog(ctx context.Context, logger *slog.Logger) {
	for ctx.Err() == nil || len(r.lines) > 0 {
		select {
		case line := <-r.lines:
			_ = logger.Handler().Handle(ctx, line) // a log has nowhere to report its own failure
		case <-ctx.Done():
		}
		if count := r.droppedCount.Swap(0); count > 0 {
			logger.Warn("audit lines were dropped because the log was blocked", "line_count", count)
		}
	}
}
