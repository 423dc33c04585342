package datadir

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
)

const (
	// releaseWait is how long a restart waits for a folder or a port that is in use.
	releaseWait = 2 * time.Second
	// killedWait is how long it does while a killed process has yet to end. That waits for its disk, and for a core.
	killedWait = time.Minute
)

// AwaitRelease tries to take a folder or a port, for as long as an earlier process may need to let go of it.
func AwaitRelease(ctx context.Context, take func() error) error {
	began, hopeful := time.Now(), true
	inUse := func(err error) bool {
		return hopeful && (errors.Is(err, syscall.EWOULDBLOCK) || errors.Is(err, syscall.EADDRINUSE))
	}
	return backoff.While(ctx, inUse, func() error {
		waited := time.Since(began)
		hopeful = waited < releaseWait || waited < killedWait && killedProcessLingers() // First, since it may end at any moment.
		return take()
	})
}

// killedProcessLingers reports whether Linux shows a process of this program that has had SIGKILL, and still has its files.
func killedProcessLingers() bool {
	name := processStatus("/proc/self/status")["Name"]
	paths, _ := filepath.Glob("/proc/[0-9]*/status") // The pattern is sound.
	return slices.ContainsFunc(paths, func(path string) bool {
		status := processStatus(path)
		pending, _ := strconv.ParseUint(status["ShdPnd"], 16, 64)
		ended := strings.HasPrefix(status["State"], "Z") && status["Threads"] == "1"
		return status["Name"] == name && pending&(1<<(syscall.SIGKILL-1)) != 0 && !ended
	})
}

// processStatus is empty if the process has gone.
func processStatus(path string) map[string]string {
	text, _ := os.ReadFile(path)
	status := map[string]string{}
	for line := range strings.Lines(string(text)) {
		field, value, _ := strings.Cut(line, ":")
		status[field] = strings.TrimSpace(value)
	}
	return status
}
