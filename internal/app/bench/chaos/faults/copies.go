package faults

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/terntables/tern/internal/app/local"
)

// AwaitSameCopies waits until the stores' copies of each log segment and sorted file
// agree, as far as both go. It is a second opinion on `tern check`, which is part of what
// is being tested. Only a file that nothing needs may differ, until it is collected.
func (n *Nodes) AwaitSameCopies(ctx context.Context) error {
	for {
		err := n.compareCopies()
		if err == nil || !sleep(ctx, 10*pollEvery) {
			return err
		}
	}
}

func (n *Nodes) compareCopies() error {
	copies := map[string][]string{}
	for _, store := range n.withRole(local.Store) {
		dir := filepath.Join(store.Dir, "data")
		entries, err := os.ReadDir(dir)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if ext := filepath.Ext(entry.Name()); ext == ".sorted" || strings.HasPrefix(ext, ".log") {
				copies[entry.Name()] = append(copies[entry.Name()], filepath.Join(dir, entry.Name()))
			}
		}
	}
	for _, paths := range copies {
		var longest []byte
		for _, path := range paths {
			data, err := os.ReadFile(path)
			if err != nil {
				return err // If it has just been collected, the next round will do.
			}
			if both := min(len(data), len(longest)); !bytes.Equal(data[:both], longest[:both]) {
				return fmt.Errorf("tern check has passed, but these are not the same: %v", paths)
			}
			if len(data) > len(longest) {
				longest = data
			}
		}
	}
	return nil
}
