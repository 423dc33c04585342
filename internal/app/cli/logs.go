package cli

import (
	"errors"
	"fmt"
	"io"
	"log/slog"

	"github.com/spf13/pflag"

	"github.com/terntables/tern/internal/app/node/logqueue"
)

// addLogFlags returns a function that gives a node's logger once flags are parsed.
func addLogFlags(flags *pflag.FlagSet) func() (*slog.Logger, error) {
	format := flags.String("log-format", "text", "write the log as key=value `text`, or as json")
	least := flags.String("log-level", "info", "the lowest `LEVEL` to log: debug, info, warn or error")
	return func() (*slog.Logger, error) {
		var level slog.Level
		if level.UnmarshalText([]byte(*least)) != nil {
			return nil, errors.New("--log-level must be debug, info, warn or error")
		}
		switch *format {
		case "text":
			return logqueue.Stderr.Logger(func(w io.Writer) slog.Handler { return slog.NewTextHandler(w, &slog.HandlerOptions{Level: level}) }), nil
		case "json":
			return logqueue.Stderr.Logger(func(w io.Writer) slog.Handler {
				return slog.NewJSONHandler(w, &slog.HandlerOptions{Level: level, ReplaceAttr: asInText})
			}), nil
		}
		return nil, errors.New("--log-format must be text or json")
	}
}

// asInText keeps keys and file names readable in JSON.
func asInText(_ []string, a slog.Attr) slog.Attr {
	if s, ok := a.Value.Any().(fmt.Stringer); ok && a.Value.Kind() == slog.KindAny {
		return slog.String(a.Key, s.String())
	}
	return a
}
