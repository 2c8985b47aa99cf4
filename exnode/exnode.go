// Package exnode defines the vocabulary of depotfs: files, the extents that
// they are divided into, the replicas that hold those extents on depots, the
// keys that grant access to them, and the rule that says whether they are safe.
//
// An exNode is a [File] together with its [Extent] values. The two are kept
// apart because a large file has hundreds of thousands of extents, which
// programs stream instead of holding in memory.
package exnode

import (
	"io/fs"
	"time"
)

// Site names a failure domain. A node's site comes from its certificate.
type Site string

// Depot identifies a depot and says where to reach it.
type Depot struct {
	ID      DepotID `json:"depot"`
	Site    Site    `json:"site"`
	Address string  `json:"address"` // host:port
}

// Version is the catalog revision of the last change to an exNode.
type Version uint64

// ContentID names one immutable sequence of bytes. Overwriting a path gives
// it a new ContentID; moving or repairing a file does not.
type ContentID uint64

// FileType is the kind of a catalog entry.
type FileType string

// The file types.
const (
	TypeFile      FileType = "file"
	TypeDirectory FileType = "directory"
	TypeSymlink   FileType = "symlink"
)

// Attributes are the properties of a file that its writer chooses.
type Attributes struct {
	Type       FileType
	Mode       fs.FileMode // permission bits, and fs.ModeSticky
	ModTime    time.Time
	LinkTarget string            // for TypeSymlink
	Metadata   map[string]string // opaque to depotfs
	// SourceFingerprint identifies the state of the local file that was
	// uploaded, so that a later upload can skip it without reading it.
	SourceFingerprint []byte
}

// Policy says how many replicas each extent of a file has, and where.
type Policy struct {
	MinReplicas    int // k
	TargetReplicas int // at least MinReplicas
	PinnedSites    []Site
	ExcludedSites  []Site
	Retention      time.Duration // time until the file is removed; zero means never
	// RuleSites and RuleReplicas are the parts of PinnedSites and TargetReplicas that only rules ask for.
	RuleSites    []Site
	RuleReplicas int
}

// File is the part of an exNode that does not grow with the file's size.
type File struct {
	Path string
	Attributes
	Size        int64
	Owner       string
	Group       string // empty if the entry has none
	Version     Version
	Content     ContentID // zero unless Type is TypeFile
	Policy      Policy
	ExtentCount int64
	// Unreadable means that the caller may not read this file, or may not list this directory.
	Unreadable bool
	// AwaitsConfirmation means that the cause is a restore of the catalog, whose modes an owner has not confirmed yet.
	AwaitsConfirmation bool
	// HasSourceMode means that Mode is that of the uploaded source, so a repeated upload follows a chmod of that source.
	HasSourceMode bool
	// Tree is set for a directory that the caller may list.
	Tree Tree
	// Checksums are those that are stored for a regular file. A brief listing omits them, and a portable exNode has only the MD5.
	Checksums Checksums
	// HasLateMD5 means that the file was saved without its MD5, which has been stored since.
	HasLateMD5 bool
	// OutputPath is the path of the published output that the entry is or lies in. It is empty if there is none.
	OutputPath string
	// LastReadDay is a day after which nothing at or below Path was read, saved or moved there. A brief listing omits it.
	LastReadDay Day
}

// Checksums are digests of a whole file, in lower-case hexadecimal. Each is empty if it is unknown.
type Checksums struct {
	MD5, SHA256 string
}

// Extent is a byte range of a file and the replicas that hold it.
type Extent struct {
	Offset   int64
	Length   int64
	Digest   Digest
	Replicas []Replica
}

// End returns the offset of the first byte after the extent.
func (e Extent) End() int64 { return e.Offset + e.Length }

// Replica is an allocation that holds one extent.
type Replica struct {
	Depot   Depot
	ReadKey ReadKey
	State   ReplicaState
	// LeaseRemaining is a lower bound at the time the replica was described.
	// It is zero when the lease is unknown.
	LeaseRemaining time.Duration
}

// Limits on the length of an extent. The last extent of a file, or of a part
// of a file, may be shorter than MinExtentSize.
const (
	MinExtentSize = 64
	MaxExtentSize = 64 << 20
)

// IsPrivate reports whether the mode keeps other users from reading a file, or from listing or searching a directory.
func (a Attributes) IsPrivate() bool {
	return a.Type == TypeFile && a.Mode&0o004 == 0 || a.Type == TypeDirectory && a.Mode&0o005 != 0o005
}

// Day counts the days since 1970 in UTC. Zero means unknown.
type Day uint32

const dayLength = 24 * time.Hour

// GetDay returns the day of a wall-clock time.
func GetDay(unixNanos int64) Day { return Day(max(0, unixNanos) / int64(dayLength)) }

// GetEnd returns the first instant of the next day.
func (d Day) GetEnd() time.Time { return time.Unix(0, int64(d+1)*int64(dayLength)).UTC() }

// String returns the day as YYYY-MM-DD, or "" if it is unknown.
func (d Day) String() string {
	if d == 0 {
		return ""
	}
	return (d - 1).GetEnd().Format(time.DateOnly)
}
