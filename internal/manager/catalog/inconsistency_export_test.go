package catalog

import (
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/catalog/core"
)

// ReplaceRow writes one row as a faulty command would, or deletes it if value is nil.
func (s *Store) ReplaceRow(rowKey core.Key, value proto.Message) error {
	t := s.beginTransaction(s.state.Revision(), nil)
	defer t.Close()
	if value == nil {
		t.DeleteRow(rowKey)
	} else {
		t.SetMessage(rowKey, value)
	}
	defer s.publishView()
	return s.commitTransaction(t)
}

// RecoverPanic exports recoverPanic.
var RecoverPanic = recoverPanic
