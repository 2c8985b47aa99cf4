package consensus

import (
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
)

// libraryLogger routes the output of Raft and Pebble to slog. Their routine
// messages have level debug, and everything else has level warn.
type libraryLogger struct {
	*raft.DefaultLogger
	logger *slog.Logger
}

func newLibraryLogger(logger *slog.Logger) libraryLogger {
	return libraryLogger{&raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelWarn)}, logger}
}

func (l libraryLogger) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...))
}
