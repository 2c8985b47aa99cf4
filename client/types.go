package client

import (
	"github.com/suvela/depotfs/client/transferapi"
	"github.com/suvela/depotfs/internal/base/shard"
)

type (
	// PutOptions selects how files are saved.
	PutOptions = transferapi.PutOptions
	// WatchOptions make [Client.Put] follow its sources.
	WatchOptions = transferapi.WatchOptions
	// PutAction is something that Put has done to a file.
	PutAction = transferapi.PutAction
	// PutProgress is the state of an upload.
	PutProgress = transferapi.Progress
	// PutResult counts the files that are saved.
	PutResult = transferapi.PutResult
	// GetOptions selects what [Client.Get] fetches.
	GetOptions = transferapi.GetOptions
	// GetProgress is the state of a download.
	GetProgress = transferapi.Progress
	// GetResult counts the files that a download delivered.
	GetResult = transferapi.GetResult
	// PolicyProgress is the state of an augment or trim.
	PolicyProgress = transferapi.Progress
	// SpeedReport says how fast transfers went, and what limited them.
	SpeedReport = transferapi.SpeedReport
	// Limit is a link or disk that was saturated.
	Limit = transferapi.Limit
)

// Shard is number Index, from 0, of Count hosts that divide the bytes of one transfer. The zero value moves all of them.
type Shard = shard.Shard
