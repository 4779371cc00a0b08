package main

// Upgrades a member's folder from etcd 3.4 or 3.5, in one transaction of its database.
//
// The log and the keys need no change. The list of members does. Those releases went by the list in
// the latest snapshot and the changes in the log since, and kept only a careless copy in the
// database: 3.4 leaves a promoted learner a learner there. This release goes by the database alone.
//
// For example, a snapshot at entry 5,000 lists A, B and C. Entries 5,010 to 5,012 remove C, add the
// learner D and promote it. A database that has applied entry 5,011 is given A, B and the learner
// D, and etcd then applies 5,012 itself.

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
)

const mostMembers = 9

// A database is a member's file of keys.
type database struct {
	path         string
	appliedIndex uint64 // In the log.
	isOld        bool   // Its list of members may be an earlier release's.
}

func upgradeFolder(folder string) error {
	if !wal.Exist(filepath.Join(folder, "wal")) {
		return nil
	}
	databases, err := listDatabases(folder)
	if err != nil || !slices.ContainsFunc(databases, func(it database) bool { return it.isOld }) {
		return err
	}
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), filepath.Join(folder, "wal"))
	if err != nil || len(snapshots) == 0 {
		return err
	}
	// etcd runs on its own database, unless that is behind the latest snapshot. It was then stopped
	// as it took the leader's into use, and finishes that.
	latest := snapshots[len(snapshots)-1].GetIndex()
	for _, name := range []string{"db", fmt.Sprintf("%016x.snap.db", latest)} {
		for _, each := range databases {
			if filepath.Base(each.path) != name || each.appliedIndex < latest {
				continue
			}
			if !each.isOld {
				return nil
			}
			members, err := replayRoster(folder, snapshots, each.appliedIndex)
			if err != nil {
				return err
			}
			return rewriteDatabase(each.path, members)
		}
	}
	return nil // etcd cannot start either, and says why.
}

func listDatabases(folder string) ([]database, error) {
	entries, err := os.ReadDir(filepath.Join(folder, "snap"))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	var databases []database
	for _, entry := range entries {
		if entry.Name() == "db" || filepath.Ext(entry.Name()) == ".db" {
			found, err := examineDatabase(filepath.Join(folder, "snap", entry.Name()))
			if err != nil {
				return nil, err
			}
			databases = append(databases, found)
		}
	}
	return databases, err
}

func examineDatabase(path string) (database, error) {
	found := database{path: path}
	if about, err := os.Stat(path); err != nil || about.Size() == 0 {
		return found, err
	}
	file, err := bolt.Open(path, 0o600, &bolt.Options{ReadOnly: true})
	if err != nil {
		return found, fmt.Errorf("%s: %w", path, err)
	}
	defer file.Close()
	err = file.View(func(tx *bolt.Tx) error {
		meta := tx.Bucket(schema.Meta.Name())
		if meta == nil {
			return nil
		}
		if index := meta.Get(schema.MetaConsistentIndexKeyName); len(index) == 8 {
			found.appliedIndex = binary.BigEndian.Uint64(index)
		}
		// No release before 3.6 named its format. But `etcdctl snapshot restore` of 3.4 keeps that
		// name and the former members, under a new log that has only an entry for each new member.
		found.isOld = meta.Get(schema.MetaStorageVersionName) == nil || found.appliedIndex <= mostMembers
		// An earlier release that is started on an upgraded folder by mistake notes its own version.
		if cluster := tx.Bucket(schema.Cluster.Name()); cluster != nil {
			noted := string(cluster.Get(schema.ClusterClusterVersionKeyName))
			found.isOld = found.isOld || slices.Contains([]string{"3.0.0", "3.4.0", "3.5.0"}, noted)
		}
		return nil
	})
	return found, err
}

func rewriteDatabase(path string, members *roster) error {
	file, err := bolt.Open(path, 0o600, &bolt.Options{NoFreelistSync: true, FreelistType: bolt.FreelistMapType})
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	err = file.Update(func(tx *bolt.Tx) error {
		release := []byte(version.Cluster(version.Version) + ".0")
		listed := map[string][]byte{}
		for id, member := range members.listed {
			// A name and clients' URLs are published outside the changes that were replayed.
			var before membership.Member
			if bucket := tx.Bucket(schema.Members.Name()); bucket != nil &&
				json.Unmarshal(bucket.Get(schema.BackendMemberKey(id)), &before) == nil {
				member.Attributes = before.Attributes
			}
			record, err := json.Marshal(member)
			if err != nil {
				return err
			}
			listed[id.String()] = record
		}
		removed := map[string][]byte{}
		for id := range members.removed {
			removed[id.String()] = []byte("removed")
		}
		cluster := map[string][]byte{string(schema.ClusterClusterVersionKeyName): release}
		meta := tx.Bucket(schema.Meta.Name())
		return errors.Join(
			replaceBucket(tx, schema.Members.Name(), listed),
			replaceBucket(tx, schema.MembersRemoved.Name(), removed),
			replaceBucket(tx, schema.Cluster.Name(), cluster),
			meta.Put(schema.MetaTermKeyName, binary.BigEndian.AppendUint64(nil, members.term)),
			meta.Put(schema.MetaStorageVersionName, release))
	})
	return errors.Join(err, file.Close())
}

func replaceBucket(tx *bolt.Tx, name []byte, records map[string][]byte) error {
	if tx.Bucket(name) != nil {
		if err := tx.DeleteBucket(name); err != nil {
			return err
		}
	}
	bucket, err := tx.CreateBucket(name)
	for key, value := range records {
		if err == nil {
			err = bucket.Put([]byte(key), value)
		}
	}
	return err
}
