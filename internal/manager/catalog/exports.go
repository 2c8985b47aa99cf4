package catalog

import (
	"github.com/suvela/depotfs/internal/manager/catalog/accounting"
	"github.com/suvela/depotfs/internal/manager/catalog/changelog"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
	"github.com/suvela/depotfs/internal/manager/catalog/principals"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/manager/catalog/saving"
	"github.com/suvela/depotfs/internal/manager/catalog/tasks"
	"github.com/suvela/depotfs/internal/manager/catalog/trash"
	"github.com/suvela/depotfs/internal/manager/catalog/trees"
)

// The rest of the manager imports only this package, so it does not depend on the layer that defines a name.

//nolint:revive // each is documented where it is defined
type (
	ReplicaAddition  = accounting.ReplicaAddition
	Totals           = accounting.Totals
	Change           = changelog.Change
	Counters         = core.Counters
	DepotNumber      = core.DepotNumber
	DirectoryID      = core.DirectoryID
	ExtentID         = core.ExtentID
	Revision         = core.Revision
	Settings         = core.Settings
	Time             = core.Time
	TrashID          = core.TrashID
	UploadID         = core.UploadID
	Access           = namespace.Access
	Entry            = namespace.Entry
	File             = namespace.File
	Tree             = namespace.Tree
	Walk             = namespace.Walk
	Mark             = pending.Mark
	Upload           = pending.Upload
	Content          = replication.Content
	Depot            = replication.Depot
	DepotTable       = replication.DepotTable
	Extent           = replication.Extent
	ExtentReader     = replication.ExtentReader
	IndexRow         = replication.IndexRow
	Replica          = replication.Replica
	ConfirmationPlan = saving.ConfirmationPlan
	DepotClaims      = saving.DepotClaims
	TrashItem        = trash.Item
	TrashSpace       = trash.Space
	RestoreRecords   = trees.RestoreRecords
	Scan[T any]      = core.Scan[T]
)

// The constants of the layers.
const (
	EntryRemoved     = changelog.EntryRemoved
	ExtentRegistered = changelog.ExtentRegistered
	TreeArrived      = changelog.TreeArrived
	TreeExposed      = changelog.TreeExposed
	BatchLimit       = core.BatchLimit
	FormatVersion    = core.FormatVersion
	TaskRetention    = tasks.TaskRetention
)

// The variables and functions of the layers.
var (
	DefaultSettings     = core.DefaultSettings
	ValidatePath        = core.ValidatePath
	ErrUnconfirmedModes = namespace.ErrUnconfirmedModes
	NewFile             = namespace.NewFile
	RequireFile         = namespace.RequireFile
	ListDevices         = principals.ListDevices
	EncodeExtent        = replication.EncodeExtent
	IsSettled           = replication.IsSettled
	HasCommit           = saving.HasCommit
	GetTaskOwner        = tasks.GetTaskOwner
	HasTaskEnded        = tasks.HasTaskEnded
	IsRuleTask          = tasks.IsRuleTask
	HasTaskRoot         = tasks.HasRoot
)

// Collect returns the first limit elements of a scan, and whether it has more.
func Collect[T any](scan Scan[T], limit int) (rows []T, more bool, err error) {
	return core.Collect(scan, limit)
}
