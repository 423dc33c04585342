package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/cli/transfer"
	"github.com/terntables/tern/internal/app/progress"
)

// importFiles is the action for several files. newImport reads the flags for one of them.
func importFiles(paths []string, progressFile string, dryRun bool, newImport func(path string) (*transfer.Import, error)) (action, error) {
	if slices.Contains(paths, standardStream) {
		return nil, errors.New("the standard input cannot be one of several files")
	}
	var first *transfer.Import
	var refusal error
	for _, path := range paths { // Flags that suit no file are wrong.
		im, err := newImport(path)
		if refusal = cmp.Or(refusal, err); err == nil {
			first = im
			break
		}
	}
	if first == nil {
		return nil, refusal
	}
	if dryRun {
		return func(ctx context.Context, c *tern.Client, out *output) error {
			return previewFiles(ctx, c, paths, newImport, out)
		}, nil
	}
	job := transfer.Job{Table: first.Table, Resume: first.Resume}
	job.ProgressFile = cmp.Or(progressFile, transfer.FilesProgress(paths[0], job.Table))
	return func(ctx context.Context, c *tern.Client, out *output) error {
		if err := job.Use(ctx, c); err != nil {
			return err
		}
		return runFiles(ctx, &transfer.Files{Job: job, Paths: paths, Force: first.Force}, newImport, out)
	}, nil
}

func previewFiles(ctx context.Context, c *tern.Client, paths []string, newImport func(string) (*transfer.Import, error), out *output) (all error) {
	for _, path := range paths {
		_, _ = fmt.Fprintf(os.Stderr, "%s:\n", path)
		im, err := newImport(path)
		if err == nil {
			im.Client = c
			err = runImport(ctx, im, path, true, out)
		}
		if err != nil {
			all = errors.Join(all, fmt.Errorf("%s: %w", path, err))
		}
		if ctx.Err() != nil {
			break
		}
	}
	return all
}

func runFiles(ctx context.Context, fl *transfer.Files, newImport func(string) (*transfer.Import, error), out *output) error {
	type failure struct {
		File string `json:"file"`
		Why  string `json:"why"`
	}
	failures, counts := []failure{}, map[string]int{"cells": 0, "bad_lines": 0}
	err := progress.ShowBelow(os.Stderr, "import", func() (float64, string) {
		done, cells := fl.Progress()
		return done, fmt.Sprintf("%s, %d of %s", count(int(cells), "cell"), fl.Done.Load()+fl.Failed.Load(), count(len(fl.Paths), "file"))
	}, func(above io.Writer) error {
		fl.Begin = func(path string) (*transfer.Import, error) {
			im, err := newImport(path)
			if err == nil {
				complainTo(above, im, path)
			}
			return im, err
		}
		fl.Judge = func(path string, im *transfer.Import) error {
			more, _, err := judgeImport(above, im, path)
			for name, n := range more {
				counts[name] += n
			}
			return err
		}
		fl.OnFailure = func(path string, why error) {
			failures = append(failures, failure{path, why.Error()})
			_, _ = fmt.Fprintf(above, "%s: %v\n", path, why)
		}
		return fl.Run(ctx)
	})
	if fl.Done.Load()+fl.Failed.Load() == 0 {
		return err
	}
	result := map[string]any{"files": fl.Done.Load(), "skipped": fl.Skipped.Load(), "failed": failures}
	for name, n := range counts {
		result[name] = n
	}
	out.either(result, func() {
		out.printf("Imported %s. Files that are wholly in the table: %d", count(counts["cells"], "cell"), fl.Done.Load())
		if n := fl.Skipped.Load(); n > 0 {
			out.printf(", of which an earlier run imported %d", n)
		}
		out.printf(".\n")
		for _, f := range failures {
			out.printf("Failed: %s\n", f.File)
		}
	})
	return err
}
