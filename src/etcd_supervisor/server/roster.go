package main

// Works out who the members were at one entry of a log, by the rules of etcd's own package.

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v2store"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// A roster is etcd's members as of one entry. etcd's package takes it for a database, and needs no
// other method of one to judge a change.
type roster struct {
	membership.MembershipBackend
	listed  map[types.ID]*membership.Member
	removed map[types.ID]bool
	term    uint64 // Of that entry.
}

func (r *roster) MustCreateBackendBuckets() {}

func (r *roster) MustReadMembersFromBackend() (map[types.ID]*membership.Member, map[types.ID]bool) {
	return r.listed, r.removed
}

// As etcd did, it goes back to an earlier snapshot if the file of a later one is damaged.
func replayRoster(folder string, snapshots []*walpb.Snapshot, index uint64) (*roster, error) {
	var failures error
	for _, start := range slices.Backward(snapshots) {
		members, err := readRoster(folder, start)
		if err == nil {
			err = members.replay(folder, start, index)
		}
		if err == nil {
			return members, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

func readRoster(folder string, at *walpb.Snapshot) (*roster, error) {
	store := v2store.New("/0", "/1")
	if at.GetIndex() > 0 {
		path := filepath.Join(folder, "snap", fmt.Sprintf("%016x-%016x.snap", at.GetTerm(), at.GetIndex()))
		file, err := snap.Read(zap.NewNop(), path)
		if err == nil {
			err = store.Recovery(file.GetData())
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	listed, removed := membership.MembersFromStore(zap.NewNop(), store)
	return &roster{listed: listed, removed: removed, term: at.GetTerm()}, nil
}

func (r *roster) replay(folder string, start *walpb.Snapshot, last uint64) error {
	log, err := wal.OpenForRead(zap.NewNop(), filepath.Join(folder, "wal"), start)
	if err != nil {
		return err
	}
	defer log.Close()
	_, _, entries, err := log.ReadAll()
	if err != nil {
		return err
	}
	if end := start.GetIndex() + uint64(len(entries)); end < last {
		return fmt.Errorf("its database has applied entry %d, but its log ends at %d", last, end)
	}
	for _, entry := range entries[:last-start.GetIndex()] {
		r.term = entry.GetTerm()
		if entry.GetType() == raftpb.EntryConfChange {
			if err := r.apply(entry.GetData()); err != nil {
				return fmt.Errorf("entry %d: %w", entry.GetIndex(), err)
			}
		}
	}
	return nil
}

func (r *roster) apply(data []byte) error {
	var change raftpb.ConfChange
	if err := proto.Unmarshal(data, &change); err != nil {
		return err
	}
	judge := membership.NewCluster(zap.NewNop(), membership.WithMaxLearners(membership.DefaultMaxLearners))
	judge.SetBackend(r)
	if judge.ValidateConfigurationChange(&change, membership.ApplyBoth) != nil {
		return nil // Every member refused it when it was made.
	}
	id := types.ID(change.GetNodeId())
	if change.GetType() == raftpb.ConfChangeRemoveNode {
		delete(r.listed, id)
		r.removed[id] = true
		return nil
	}
	var details membership.ConfigChangeContext
	if err := json.Unmarshal(change.GetContext(), &details); err != nil {
		return err
	}
	switch {
	case change.GetType() == raftpb.ConfChangeUpdateNode:
		r.listed[id].RaftAttributes = details.RaftAttributes
	case details.IsPromote:
		r.listed[id].IsLearner = false
	default:
		r.listed[id] = &details.Member
	}
	return nil
}
