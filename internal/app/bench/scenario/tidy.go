package scenario

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/fleet"
)

// tidyTimeout bounds each step of leaving a cluster as it was found.
const tidyTimeout = 30 * time.Second

// CreateTable makes a table for readings.
func (r *Rig) CreateTable(ctx context.Context, name string, cuts ...[]byte) error {
	schema := tern.Schema{Name: name, Families: []tern.Family{{Name: fleet.Family}}}
	if err := r.Client.CreateTable(ctx, schema, cuts...); err != nil {
		return fmt.Errorf("creating table %s: %w", name, err)
	}
	return nil
}

// WithTable makes a table for readings, and takes it through some phases. On a
// cluster that was given, it then drops the table.
func (r *Rig) WithTable(ctx context.Context, name string, cuts [][]byte, phases ...Job) error {
	if err := r.CreateTable(ctx, name, cuts...); err != nil {
		return err
	}
	err := InTurn(ctx, phases...)
	return errors.Join(err, r.Tidy(ctx, "dropping table "+name, func(ctx context.Context) error { return r.Client.DropTable(ctx, name) }))
}

// WithSettings shows job the cluster's settings, of which it may change Automatic, Pushback and the compaction rate. On a cluster
// that was given, it then restores them.
func (r *Rig) WithSettings(ctx context.Context, job func(found tern.Settings) error) error {
	found, err := r.Client.Settings(ctx)
	if err != nil {
		return err
	}
	err = job(*found)
	return errors.Join(err, r.Tidy(ctx, "restoring the settings", func(ctx context.Context) error {
		_, err := r.Client.ChangeSettings(ctx,
			tern.SettingsChange{Automatic: &found.Automatic, Pushback: &found.Pushback, CompactionBytesPerS: &found.CompactionBytesPerS})
		return err
	}))
}

// PinTablets keeps tablets from splitting, moving and merging by themselves.
func (r *Rig) PinTablets(ctx context.Context) error {
	_, err := r.Client.ChangeSettings(ctx, tern.SettingsChange{Automatic: new(false)})
	return err
}

// Tidy undoes something on a cluster that was given, even if ctx has ended.
func (r *Rig) Tidy(ctx context.Context, what string, undo Job) error {
	if r.Own != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), tidyTimeout)
	defer cancel()
	if err := undo(ctx); err != nil {
		return fmt.Errorf("%s: %w", what, err)
	}
	return nil
}
