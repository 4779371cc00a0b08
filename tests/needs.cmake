# What a file of tests needs, if that is more than `minimal`, the testing build and one process.
#
#   WORKERS n      Its cases are shared among n processes, each with fleets of its own.
#   FIXTURES ...   It also waits for these: swarm, kubernetes, earlier_release.
#   BUILDS ...     It runs on these: testing, release. The release skips cases that plant bugs.
#   QUIET          It judges by deadlines or pace, so it runs once the hogs have ended. A file that
#                  imports outages or history.testbed has several hosts, and is quiet anyway.
#   STEADY         It is no hog, so quiet tests need not wait for it.
#   CORES n        It books at least n cores. Otherwise timings.tsv decides.
#   QUICK          It starts no fleet, and takes seconds.

needs(test_admission QUIET CORES 8)
needs(test_audit CORES 8)
needs(test_audit_rules QUICK)
needs(test_commands BUILDS testing release)
needs(test_crashes WORKERS 4)
needs(test_documents WORKERS 3 FIXTURES swarm BUILDS release)
needs(test_draining WORKERS 3)
needs(test_etcd WORKERS 3)
needs(test_etcd_damage WORKERS 2)
needs(test_etcd_disks WORKERS 4)
needs(test_etcd_files WORKERS 3)
needs(test_etcd_joining WORKERS 5)
needs(test_exactness WORKERS 3 BUILDS testing release)
needs(test_failing_disk WORKERS 3)
needs(test_failover BUILDS testing release)
needs(test_fleet WORKERS 2)
needs(test_fleet_faults WORKERS 3 CORES 12)
needs(test_fleet_folders WORKERS 2)
needs(test_forking BUILDS testing release)
needs(test_group_calls WORKERS 2)
needs(test_gymnasium FIXTURES swarm)
needs(test_hangs WORKERS 3)
needs(test_history_checker QUICK)
needs(test_kubernetes FIXTURES kubernetes BUILDS release STEADY CORES 10)
needs(test_late_requests WORKERS 2)
needs(test_mcp FIXTURES swarm)
needs(test_open_result_limits WORKERS 2)
needs(test_own_environment WORKERS 3 FIXTURES swarm)
needs(test_package BUILDS release)
needs(test_power_cut WORKERS 3)
needs(test_real_clients FIXTURES swarm)
needs(test_rebalancing CORES 8)
needs(test_recovery BUILDS testing release)
needs(test_release BUILDS release)
needs(test_repairs WORKERS 3)
needs(test_replay_checks WORKERS 2)
needs(test_result_recovery WORKERS 2)
needs(test_reward_spread FIXTURES swarm)
needs(test_rl WORKERS 2)
needs(test_store_damage WORKERS 2)
needs(test_suite QUICK)
needs(test_swarm FIXTURES swarm BUILDS testing release)
needs(test_tasks WORKERS 4 FIXTURES swarm)
needs(test_tidy_cache QUICK)
needs(test_upgrade WORKERS 3 FIXTURES earlier_release)
needs(test_upgrade_under_load FIXTURES earlier_release CORES 8)
needs(test_waiting_calls WORKERS 2)
needs(test_wheel BUILDS release)
