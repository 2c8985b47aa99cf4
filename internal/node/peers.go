package node

import (
	"github.com/suvela/depotfs/internal/jsonfile"
	"github.com/suvela/depotfs/internal/managerclient"
)

// peers is what a depot last learned from the managers. It is stored so that a restarted
// depot finds the current managers, and refuses revoked principals before it hears from one.
type peers struct {
	Version  int                     `json:"version"`
	Managers []managerclient.Manager `json:"managers"`
	Revoked  []string                `json:"revoked"`
}

func (d Directory) savePeers(known peers) error {
	known.Version = formatVersion
	return jsonfile.Write(d.resolvePath(peersFile), known)
}
