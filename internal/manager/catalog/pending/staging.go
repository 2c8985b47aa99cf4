package pending

import (
	"cmp"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
)

// WholeVersion selects the staging directory into which the sealed parts are merged. A lone part stages there directly.
const WholeVersion = -1

// EncodeRunScope returns the scope of the staging directories of a run.
func EncodeRunScope(runID uint64) []byte { return core.Key{'r'}.WithUint64(runID) }

// EncodeUploadScope returns the scope of the staging directories of an upload without a run.
func EncodeUploadScope(id core.UploadID) []byte { return core.Key{'u'}.WithUint64(uint64(id)) }

// GetStagingScope returns the scope under which the upload's staging directories are indexed.
func (u Upload) GetStagingScope() []byte {
	if u.Run != nil {
		return EncodeRunScope(u.Run.GetRunId())
	}
	return EncodeUploadScope(core.UploadID(u.GetStagingVersion()))
}

// GetStagingVersion names the staging directories of an upload without a run.
func (u Upload) GetStagingVersion() uint64 { return cmp.Or(u.Shard.GetStagingVersion(), uint64(u.ID)) }

// FormatStagingName returns the name of the staging directories of part, which may be WholeVersion.
func (u Upload) FormatStagingName(part int) string {
	return exnode.FormatStagingName(cmp.Or(u.Run.GetStagingVersion(), u.GetStagingVersion()), part)
}

// GetStagingName returns the name of the staging directories that the upload may write.
func (u Upload) GetStagingName() string {
	if u.HasParts() {
		return u.FormatStagingName(int(u.Run.GetPart()))
	}
	return u.FormatStagingName(WholeVersion)
}
